# The timeline of a query's workers

## Problem

The first [table of where the time goes](where-the-time-goes.md) needed a sampler on every machine and the workers' execution logs, joined
afterwards. A user could not see a tail or its cause, and nobody could see it while the query ran. The measurement has to stay
cheap with 1,000 workers and 1,000 queries.

## Options

Only the last was built. The others were rejected on estimates.

| Option | Why not |
| --- | --- |
| Workers keep their measurements, and the leader collects them on request | It costs nothing until someone asks. But the worker that matters is often the one that is slow or gone, and batch workers exit before anyone asks. |
| Workers charge their machine's counters to each of their jobs | The bytes grow with workers times queries times seconds, and a worker that has run out of chunks stops reporting. Its background work was one of the findings at 480 workers. |
| Sub-masters send quantile sketches | The leader needs less memory, but the moment at which 90% have finished is known only to the leader, so it would need a series of sketches. The sub-masters, which answer pulls, would do the sorting. |
| **Samples per worker, shared by all queries, and one opaque record per worker and job** | Chosen. Nothing is decoded until it is shown, and the state machines are untouched. |

The arrival of a worker's outputs is not reported by anyone. The leader looks up the worker's last chunk in the coverage of its batches, which holds for
any way of merging.

## Cost

One core of a loaded machine, with 1,000 synthetic workers that had reported for 300 s.

| Step | Cost |
| --- | --- |
| A worker reads `/proc` for a sample | 155 µs; 363 µs through psutil |
| A sample on the wire; at the leader | 145 bytes; 3.3 µs. That is 0.3% of a core for 1,000 workers. |
| A record on the wire; at the leader | 111 bytes; 3.4 µs for a worker's first of a job, then 0.7 µs |
| The leader's memory per worker and running job | 440 bytes: 26 MB for 60 queries that each use 1,000 workers |
| The summary of 1,000 workers; of 3 | 7.9 ms; 0.15 ms. It delays the final commit by that much. |
| The recent usage of 1,000 workers | 17 ms |

300 open cluster pages, which each poll every 3 s, would have taken 1.7 cores for that last row. The leader therefore reuses each summary for 3 ms per worker.

1,000 queries that had each reached all 1,000 workers would need 440 MB. The leader defers a user's jobs beyond their share, and a deferred job has no records.

End to end, the cost is below the noise. `benchmarks.pull_latency` ran ten queries on one site of 100 simulated workers with five slots, on three
cores of a loaded machine, alternately before and after the change:

| Commit | Sub-master's CPU, % | Leader's CPU, % | Median pull, ms |
| --- | --- | --- | --- |
| 9c69fada, before | 46, 44, 41 | 14, 14, 13 | 5.5, 4.9, 4.1 |
| be75016d, after | 38, 42, 47 | 12, 14, 16 | 2.6, 3.5, 6.6 |

## Mistakes

The first version recognized a restarted worker by counters that had decreased. The kernel's idle and I/O wait times can decrease by themselves,
and most counters are the machine's and survive the restart. Samples now carry the worker's incarnation.

Under open traffic on 60 workers, the last workers of the slowest queries were blamed for 13 to 22 s of "attempts that gave no outputs". That
part was the elapsed time of cancelled runs, including their suspensions, which were also counted as waiting. It is now their slot time.
