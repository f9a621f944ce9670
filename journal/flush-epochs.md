# Flush epochs

**Problem.** Each site decided by itself when partials left its workers: when a worker looked finished, at a periodic
rate, and in a [sweep](liveness.md) once a partial was 6 s old. Load triggers all three more often. On 480 machines, three
22 MB queries at once sent 1.0 and 1.5 GB into the two monitored sub-masters, and raised the p95 of trials from 0.4 to 3.1 s.

**Design.** The leader orders epochs and samples, and a second reduce stage follows the [round](merge-path.md) of each
group. docs/internals/architecture.md has the rules. Three choices were made by reasoning, not measured:

- The final flush is a standing permission, not an announcement. An announcement after the last chunk would add a WAN
  round trip to every query.
- Orders and requests are state that directives repeat. Credits were events, and needed sequence numbers at both levels.
- Shards are summed by fixed workers, whether or not those hold a partial, so that small rounds open no new connections.

## On machines

480 one-core workers at six sites, uneven data, warm caches, every answer checked. One run of each version, not
alternating. The newer version, cdf9cfa, also has a new scheduler order and transport changes, so the times are not
those of epochs alone.

| 22 MB result | 0b0f531 | cdf9cfa |
| --- | --- | --- |
| Three at once, slowest | 16.4 s | 13.0 s |
| MB into two sub-masters; into the leader | 1,534 and 1,010; 692 | 108 and 65; 574 |
| p95 of trials beside them; on the idle cluster | 3.06; 0.42 s | 0.65; 0.44 s |
| One query, second and third run | 4.9, 4.9 s | 5.8, 5.4 s |
| Its last chunk to the client | 2.2, 1.9 s | 2.0, 1.7 s |

A single query did not gain. Its first view took 2.3 s, because the first sample waited for twice a transfer's time, and
a live commit of two thirds of the final batches delayed the last commit. Since then, only a job that is already draining
delays its first sample, and a live commit waits up to 1 s for the last batches.

## In virtual time

`python -m benchmarks.virtual_merging --seeds 1`: 480 workers with shared links. A cell has the seconds of the slowest
query, and the results per query into the busiest sub-master and into the leader. The middle column differs from the
first only by epochs and the second stage, which were not measured apart. The model has no page faults or event loop lag.

| Case | 0b0f531 | Epochs | 8f69660, with the new scheduler |
| --- | --- | --- | --- |
| One 22 MB query | 4.6; 8; 8 | 4.7; 2; 7 | 4.7; 2; 7 |
| Three | 11.5; 28; 10 | 10.9; 2; 8 | 10.3; 2; 8 |
| Ten | 73.2; 94; 33 | 32.2; 2.8; 13 | 27.5; 2.6; 12 |
| One of a minute | 61.4; 89; 105 | 60.9; 11; 62 | 62.7; 12; 57 |
| 25 files | 1.8; 8; 6 | 2.1; 1; 6 | 1.9; 1; 6 |
| 500 kB | 2.9; 237; 20 | 3.0; 101; 27 | 3.0; 107; 26 |
| 3 MB | 3.0; 22; 16 | 3.1; 2; 10 | 3.1; 2; 10 |
| 200 MB | 32.7; 14; 12 | 26.0; 3; 7 | 26.2; 2; 8 |
| A tenth of the workers killed at 90%, and restarted | 9.8; 69; 13 | 6.5; 2; 9 | 11.6; 2; 7 |
| One site with a twentieth of its link | 7.4; 8; 9 | 8.6; 2; 7 | 8.6; 2; 7 |

The 25-file query lost 0.3 s while its sites waited for each other, so jobs of up to 64 chunks now drain as soon as they
are granted. With a slow link, the site's one batch takes 4.4 s, and it now starts only after the site's round.
[merge-tail.md](merge-tail.md) has the probable cause of the loss with killed workers.

## Not kept, or not built

- **One early flush by an idle site with free slots.** Together with the earlier sample and the longer wait for last
  batches, one query on 120 virtual workers took 4.1, 4.4 and 4.5 s against 4.3, 4.7 and 4.4 s. Three at once took 9.8, 9.6
  and 9.4 s against 9.7, 8.9 and 9.5 s. That does not pay for another rule.
- **Pipelining by segment** from the round to the leader was not built. All shards of a round end at about the same time,
  so it needs rounds in waves and a batch format of several parts. [merge-tail.md](merge-tail.md) bounds its gain.

## A fault that the new schedule exposed

Simulator seed 517 started a saved chunk. A worker had received a packet under an expired lease and not yet reported the
job. The job ended, and the next directive renewed the lease without listing that end. A parent now lists the end to
every holder.
