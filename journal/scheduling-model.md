# One scheduling model

On 60 one-core workers under open traffic, 2d79583 took 24 s for a small trial at p95 and 154 s for a 2 s scan. An endless loop
held its slots for `chunk_timeout`. The scheduler was a set of separate rules, most of them tuned for one query at a time.
This file describes the replacement; worker-order.md has its successor. It supersedes the policies in packet-policies.md, shared-load.md and
short-queries.md; `benchmarks.packet_policies` is in 2d79583.

## Results on machines

Six sites, 40 ms, 60 one-core workers, TLS and fsync, uneven data, one run each. Every answer was checked. The later commits
include the memory budget, the column cache and other changes of the same period, so this is not the scheduler's own gain.

| Seconds | 2d79583 | 192076d | 43e7202 | Target |
| --- | --- | --- | --- | --- |
| Traffic for 180 s, trials: median, p95 | 6.0, 24.0 | 0.70, 4.0 | 0.66, 3.2 | p95 1 |
| Whole scans: median, p95 | 48, 154 | 1.6, 6.8 | 1.3, 7.7 | p95 4 |
| Longest gap between views | 111 | 17 | 16 | 5 |
| Scan alone, three runs | 1.9, 1.5, 1.9 | 3.9, 1.9, 1.6 | 2.9, 1.4, 1.4 | 1 |
| Combinatorics alone, with 4.6 to 6.2 s of CPU per slot | incomplete | 20.8, 19.4, 16.0 | | 1.5x |

**These targets are missed.** At 192076d:

- The slowest trials have 22 MB results or a chunk of several seconds. At p95, all chunks of a trial are processed after 1.3 s.
- The longest gaps all belong to combinatorics queries, in which a single chunk takes over 10 s and shares its core.
- The scan waits for one worker, which took 1.2 s for what most others did in under 0.5 s. Its VM had three times the usual
  steal time. Serving a scan's chunk costs about as much as processing it.

At 43e7202, an endless neighbour changed the p95 of 60 s of traffic from 4.5 to 4.2 s for trials, and from 5.6 to 7.8 s for scans.

The 16 s gap at 43e7202 belonged to a light query, which we attribute to shorter ones saturating its last workers. A job that has waited
for 3 s now goes first for one run. That was not measured on machines. On 18 virtual workers it changed the mean time from 5.2 to 5.4 s, and
the longest gap only from 83 to 80 s: that is one 13 s chunk, which shares its slot. Moving such a chunk would mean restarting it.

## The scheduler alone, in virtual time

`benchmarks.virtual_faults`, time / ideal time, median of two seeds, with the same executors and cost model:

| Case | Old | 371ac18 | Case | Old | 371ac18 |
| --- | --- | --- | --- | --- | --- |
| even | 1.11 | 1.09 | mixed | 1.30 | 1.24 |
| uneven-disks | 1.16 | 1.14 | mixed-light | 2.35 | 2.48 |
| uneven-sites | 1.42 | 1.25 | mixed-large-result | 1.47 | 1.48 |
| uneven-cost | 1.29 | 1.21 | mixed-large-reads | 3.67 | 3.08 |
| uneven-speed | 1.19 | 1.27 | large-result-paused-worker | 1.45 | 1.39 |
| slow-site | 1.21 | 1.09 | large-result-slow-link | 1.41 | 1.43 |
| slow-disk | 1.18 | 1.11 | heavy-60 | 1.08 | 1.07 |

The model has uneven files and placement, 70 ms per executor start, six round trips per non-local read, and transfers that
take CPU time at both ends. It has no memory limits, page cache or daemon CPU time. It simulates 60 busy workers more slowly than real time,
so the next table uses `benchmarks.virtual_traffic --workers 18 --seconds 60 --seeds 1`, which overloads the cluster for 40 s.
Rows are cumulative. With 11 scans, their p95 is the slowest one, and varies by 2x after unrelated changes.

| Change | Trials: median, p95 | Scans: median, p95 |
| --- | --- | --- |
| Old scheduler, on 60 workers | 0.77, 10.8 | 4.3, 16.6 |
| Priority 2 / (1 + length / 1 s) | 0.76, 6.5 | 3.3, 8.0 |
| Priority 3 / (1 + length / 0.3 s); lag does not add to it; busy sources serve only costly chunks | 0.38, 1.9 | 1.0, 13.2 |
| Short jobs pass a blocked first job; underestimated packets are returned | 0.39, 1.8 | 1.1, 5.3 |
| Priority 8 / (1 + length / 0.4 s), from CPU time | 0.38, 1.9 | 1.0, 3.2 |
| 371ac18, after the changes for large sites below | 0.39, 1.8 | 1.6, 6.1 |

Combinatorics alone on 60 virtual workers has 10.2 s of CPU per slot, and chunks of up to 13 s:

| Change | First run | Edit, with remembered files |
| --- | --- | --- |
| Old scheduler | 24.8 | 24.4 |
| Costliest first, cross-site chunks before all others | 20.3 | 17.7 |
| Cross-site chunks first only in a tie; file factors count in finish times | 17.6 | 15.4 |
| Only chunks that could prolong the job leave index order | 17.0 | 15.1 |

## Large sites and many users

One sub-master with 167 simulated ten-slot workers and 1 s chunks, on a machine with a load average of 20 to 25:

| | Sub-master CPU | Pull p99 |
| --- | --- | --- |
| 2d79583, ten queries | 55% | 41 ms |
| Packets of 0.5 s | 97% | 109 to 285 ms |
| At most 100 packets per second | 87% | 148 ms |
| At most 50 packets per second | 73% | 44 ms |
| The same with 300 queries | saturated | 1.1 s |

Each packet ends with a flush, which costs more than its pull. With 300 queries a site holds about two chunks per job and
worker, so packets stay small; the profile is flat. Longer packets make shares less even over 10 s.

With 54 users on 300 virtual slots, slot time per user in the second 10 s ranged from 22 to 165 s, among every second user. One
user ahead advanced the clock until all others had the same maximum lag, and started chunks were charged late. Ignoring the last tenth of
users and charging in advance gave 50 to 61 s, with one user at 83 s.

## What failed

| Option | Result |
| --- | --- |
| A priority scaled by the leader's user count | Scans took 12 s, and stale priorities put 14 jobs on a worker. Each node now scales by its own count. |
| Granting whole disks when the grant window is small | Half as many packets, but the sub-master stayed saturated, and more chunks were read non-locally |
| Reporting late workers, so that the leader moves their replicated chunks | `uneven-speed` 1.27 to 1.23, `mixed-large-reads` 3.08 to 3.42 |
| Sharing a long chunk's slot with every job that lags | The longest gap went from 18 to 37 s. See last-chunks.md for the present rule. |

**Wrong guess:** that a 3 s tail of the medium query was cross-site reads. Execution logs showed reads from the one slow VM, which
began only once it was three times slower than the median. A child now gets its own rate from 1.5 times.
