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

## Epochs in turn

On 480 workers, a 67 s query had a view every 3.5 s, but only the epochs of all sites, 8 s apart, moved its coverage. A sample added 0.01% for 20 MB. No epoch ran in the last 15 s, because
few chunks were unfinished, and sites that had run dry after 1 to 2 s of a short query kept their outputs until its end.

Periodic epochs now go to one site after the other, so six sites give a view with a site's whole work every 1.3 s, for the same bytes from the workers and no samples. The end of a job postpones an
epoch by 2.5 s at most. An idle site flushes out of turn, once per interval. An epoch costs a worker 0.6 s of its core, which is 7% at that interval, so a large result that nobody watches has one every 24 s.
In virtual time, the longest gap of one query on 360 workers was 1.9 to 2.4 s against 2.4 to 2.8 s. Shortening the interval to 5 s instead would have cost 12% of every worker.

## The first seconds

The first turn came after 4.7 s, so the views of a full-size query's first 8 s covered under 2%. A watched job now begins with an interval of 2 s, which doubles up to 8 s. Each epoch costs every worker one
transfer, so the first interval is longer unless the job still needs 100 times that, and is 8 s from 25 times on. `benchmarks.virtual_merging --workers 60`, 22 MB, two seeds:

| Case | Seconds before | Shown at 8 s | Seconds after | Shown at 8 s |
| --- | --- | --- | --- | --- |
| `medium` | 19.9, 19.5 | 5.5, 5.4% | 20.4, 19.7 | 17.6, 12.5% |
| `long` | 59.8, 58.6 | 1.6, 1.4% | 60.0, 59.1 | 3.5, 3.1% |
| `very-long`, with a limit of 50 instead of 25 | 231.3, 227.6 | 0.4, 0.3% | 231.4, 227.9 | 0.9, 0.9% |

A view at 8 s thus has about 2 s of the cluster's work. The rest of its lag is a run (1 s on average), half an interval, and 2 s from the order of a round to the client.

**Short queries keep their late coverage.** Showing a worker's chunks costs that worker 0.45 s, however few they are. With an epoch every 1.2 s, the case `one` showed 7 and 14% at 4 s instead of 2%, and
ended after 5.7 and 5.8 s instead of 4.4 and 4.6 s. So the complete result comes sooner without them. `flush_interval` still selects that trade.

## Pools that deliver directly

`benchmarks.pool_load churn --workers 100 --large-results --outbound-only` had gaps of 8 s and more. A sample waited behind the deliveries of leaving workers, and the final flush sealed its
first batch only after 5.3 s, on top of the time since the last sample. Such outputs now serve as the sample, and a long flush seals a batch 2.8 s after the previous one.
A worker that can join no round also delivers as soon as it has finished.

| With `--processes 8 --chunks-per-worker 8 --chunk-seconds 3`, on five shared cores | Time / ideal | Longest gap, s |
| --- | --- | --- |
| Early deliveries, and a batch 2.6 s after its flush began | 1.35 | 6.1 |
| Also samples from leaving workers, and that interval between batches; two runs | 1.33, 1.31 | 4.7, 4.8 |

The target of 1.15 is missed. The chunks end at 33 to 36 s of an ideal 31 s, and 2 GB then take 5 to 8 s through the one sub-master, whose profile is flat: 20% receiving, 20% summing and 14% verifying.
At its 400 MB/s that alone is 1.18. With 40 workers, the ratio was 1.15. With 60 and the default chunks of 1 s, one run took 1.12, with gaps of up to 4.5 s. On a larger but contended machine, the first row's code gave 1.25 to 1.39 and 8 to 11 s, and 1.5 to 1.6 with reachable
workers, whose simulated daemons share their cores. That case still needs a core per worker.

In a repeat of the fault run with the longest gaps (seed 3, five analysts, 30 faults), 4 gaps exceeded 5 s, against 29 among more analysts before. All had a fault, and three were below 5.9 s. The fourth, of 15 s, waited for
one chunk while two sub-masters lost their disks, and no finished output waited. A run with 33 faults during rounds had no gap over 3.9 s.
