# Workers own the order

**Problem.** Six interacting ordering rules in 0b0f531 withheld a short query's packets under load, and any worker could read from
any other. docs/internals/scheduling.md describes the replacement. It supersedes the order and the cache affinity of
scheduling-model.md and column-cache.md.

## The rewrite

2ce4055 replaced the rules by one priority from the leader and stride scheduling at workers, with estimates from service time.
48937a5 added fixed partners. **Their separate gains were not recorded.** Together with small parts and flush epochs, on 480
machines in open traffic, one run each:

| Seconds: median, p95 | 0b0f531 | Rewritten |
| --- | --- | --- |
| Trials | 0.55, 2.1 | 0.49, 1.6 |
| Scans of whole data sets | 1.9, 6.2 | 1.4, **7.7** |
| Six combinatorics queries | 58, 63 | 25, 28 |

A minimum share for every job at every worker was tried there: it delayed trials beside many long jobs, and still left gaps of 20 s.

## Slow scans

The slow scans had a tail on a full worker. Per-worker logs in virtual time, and reading the code, gave these causes. Virtual time
did not reproduce a 7.7 s scan at the standard rate, so which of them caused that one is not established.

- A job without a slot for 1.5 s had its priority doubled up to 2^16 times the total, until the leader heard of its slot. Six tails
  on one worker, or one user's 20 jobs, took turns outranking everything: another user's query finished one chunk in 30 s.
- Length was remaining work divided by all slots. On a large cluster, any job's last chunks looked like a trial.
- A priority ratio of 20 to 50 still gives some worker a half-second slice of a long job, and a scan waits for the worst worker.
- A burst's queries all started the same costly file on the same worker, from where it cannot move.
- Under overload every worker counted as saturated, even for a scan that would pass its jobs, so nothing moved.

`benchmarks.virtual_traffic` now has worker speeds of 0.55 to 1.1, and combinatorics at its cost with small parts. Cells are the mean
time of whole scans in one deterministic run. Rows are cumulative. Unrelated changes move a cell by 0.3 s, so **only the exponent's
gain, and that of the sum, are resolved.**

| Change | 36 workers, 3/s, 30 s | 60 workers, 45 s, seed 2 | Seed 3 |
| --- | --- | --- | --- |
| Before | 2.28 | 1.81 | 2.41 |
| The boost is capped; a tenth of the used time counts as length | 2.30 | 1.93 | 2.69 |
| Exponent 3 instead of 1.5 | 2.17 | 1.55 | 2.12 |
| A user's jobs in order, and blocked by each other's runs; contention bounded by backlogs | 1.88 | 1.53 | 2.18 |
| A floor replaces the boost; priorities flatten beyond 2 s | 1.98 | 1.81 | 2.13 |
| Only short jobs end a slice early; at most 16 jobs per worker | 2.12 | 1.70 | 2.49 |
| Saturation by contention; a far busier source serves cheaper chunks | 1.83 | 1.71 | 2.19 |
| The burst's median, before and after | 44, 39 | 36, 29 | 16, 15 |
| The longest gap, before and after | 26, 20 | 21, 17 | 3.5, 3.5 |

On 240 workers for 36 s, all changes together took the scans' p95 from 2.75 to 2.48 s, the burst from 45 to 36 s, and the mean of all
queries from 7.4 to 6.4 s.

The last step matters under overload, with 30 workers at 3/s for 36 s:

| Mean and slowest scan | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| Before it | 2.7, 7.1 | 5.8, 13.0 | 7.5, 19.8 |
| Saturation by contention, and short jobs are always replanned | 2.3, 5.0 | 5.8, 12.5 | 6.2, 17.6 |
| Also the busier source (chosen) | 2.3, 5.3 | 4.6, 10.5 | 4.2, 9.3 |
| Also no penalty for a busy target | 2.4, 5.4 | 4.6, 10.4 | 4.7, 10.2 |
| Also no higher threshold for any busy source: 15 to 45% more cross-site reads | 2.3, 4.4 | 4.8, 11.4 | 4.2, 8.6 |

**Wrong guess:** that the busiest user's lead slowed that user's scans. A free lead of 12 s for short jobs gave means of 2.6, 6.4 and 7.2 s.

The remaining gaps are single chunks of 7 to 11 s that share their core. A scan's tail remains at the fullest site, because the leader
sees only a site's average.

## Shares

Six busy users on 24 virtual workers for 30 s, two seeds. The longest job pays for everyone else's lead while it builds up.

| Design | Shares | Longest gap |
| --- | --- | --- |
| Before | 0.55 to 1.70; 0.57 to 1.35 | 6.6; 4.6 s |
| Priority of length^-3 | 0.18 to 1.63; 0.23 to 1.52 | 5.4; 5.5 s |
| (1 + 2 s / length)^3, which is flat among long jobs | 0.42 to 1.43 | 5.9 s |
| Final | 0.72 to 1.26; 0.67 to 1.29 | **11; 17 s** |

The gaps grew with the limit on a worker's jobs: this case has 27, and some are withheld.

## Data that is read once

`mixed-large-reads` took 43.7 s against the release's 33.8 s, over four seeds. A slow worker with 145 unreplicated files served 328
reads. Its readers waited, so they counted as overdue and slow, and their chunks were moved, duplicated and read again.

| Change | Seconds |
| --- | --- |
| **Wrong guess:** too few moves. A transfer estimate of 14 instead of 20 ns per byte | 52.3 |
| The same, with a lower threshold for moves | 58.0 |
| A non-local run may wait for six transfers before it is overdue | 37.0 |
| Also, waiting for bytes does not make a reader slow | 34.0 |

## 300 users at one site

`benchmarks.pull_latency` with 167 ten-slot workers, one run each, at a load average of 30 to 70 on 32 cores. The sub-master is saturated
in all of them. Once a pull takes over a second, leases lapse, chunks are requeued, and it does not recover.

| Design | Slots busy | Pull p50, p99 in ms | Measured for |
| --- | --- | --- | --- |
| 0b0f531 | 80% | 557, 1192 | 20 s |
| Any job passes the limit whose priority is four times the 32nd highest | 18 to 39% | 1400, 2200 to 3700 | 15 to 60 s |
| A job keeps all slots for a turn. In virtual time, a report covers 4 jobs instead of 17. | 23% | 1025, 3239 | 20 s |
| A limit of 12, and one chunk for an unmeasured job | 43% | 931, 2199 | 20 s |
| Only short jobs and new users pass a limit of 16 | 74% | 335, 792 | 20 s |
| Final | 60% | 780, 1664 | 60 s |

**The targets are missed, and the release does better.** Shares were 0.00 to 3.1 in the last run, and 0.60 to 1.56 in the release's.
The first jobs of the burst get whole grants, and a packet holds all of a job's chunks at a worker. So they fill every worker for half a
minute, whatever their priority. Without a limit, and with simultaneous submissions, shares in virtual time were 0.75 to 1.09, but a
sub-master's cost grows with the pairs of job and worker. Recalling the queues of jobs whose priority has collapsed was not tried.

`concentrate_grant` stays, since without it each of 300 jobs has two chunks at every worker (large-sites.md). Deleting it was not measured.

Turns brought initial debts of up to a whole turn. The slowest trial beside a new endless query then took 1.1 to 2.2 s in six runs,
against 0.3 s in one run before. Exempting short jobs from that debt did not remove it: one more run gave 1.65 s. The cause is open.
