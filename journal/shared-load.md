# 300 analysts and 60 queries

The targets were 90% busy slots, small queries within 3 s at p95, shares within 10% and a view every 5 s. **Only the first
is met.** Each row is one run of `benchmarks.scale.shared_load`, and most rows bundle several changes, because a run on 600
machines is expensive. The gains of single changes are therefore not isolated.

| Workers | Change | Busy | Small: median, p95 (s) | Longest wait for a view (s) | Shares of fair |
| --- | --- | --- | --- | --- | --- |
| 60 | Stride scheduling with fixed bonuses; smaller queries | 90% | 6.0, 9.0 | 28 | 0.75 to 1.78 |
| 100, one site | Bonuses scaled by a user's share; workers stay on jobs with large partials | 69% | 4.2, 15.6 | 44 | 0.34 to 1.43 |
| 100, one site | Code fetched in one call | 72% | 2.9, 12.3 | 44 | 0.69 to 1.19 |
| 600 | Starved jobs outrank short ones; fewer reports, flushes and commits | 74% | 6.9, 15.2 | 9.9 | 0.76 to 1.68 |
| 600 | Prefetch under contention; short jobs pushed to busy workers; workers stay on any job; faster awkward | 94% | 12.0, 28.1 | 20 | 0.53 to 2.07 |
| 600 | Rarer garbage collection; remote reads no longer mark a root slow | 97% | 20.5, 34.6 | 26 | 0.34 to 3.95 |
| 600 | All waiting connections accepted at once; two large blob writes at a time | 98% | 6.6, 12.8 | 11 | 0.52 to 2.17 |

The clients shared a site with the leader in the fourth and last rows, but not in the two between. Part of the last gain may
come from that.

## What we learned

- **Event loops, not slots, are the bottleneck.** A pull took 100 ms on average under load. The leader held the GIL for half
  of the time, a third of that for reports and a quarter for threads that decode, merge and encode 51 histograms one by one.
  Its loop gives up the GIL at every system call, and so runs late.
- **Wrong guess:** that flapping slow-root reports or garbage collection caused the 20 s stalls. The next run was no better.
  The leader's own timelines showed small queries ending in 3 to 6 s while clients waited 20 s, and sub-masters logged
  connection timeouts. uvloop accepts one connection per loop iteration.
- **Busy is not useful.** Executors' CPU time was 45% of their slot time. Starting an executor took 0.3 to 0.5 s, and with
  node-local files a job that stays on a worker reads most chunks from its neighbours, whose single cores also serve them.
  Staying on any job cut start-up from about 25% to 7% of slot time and raised reading from 1% to 19%: no clear gain.
- **Shares** are equalized only among users with pending chunks. Each user here submits the next query when the last has
  ended, so a user with one query is idle for its last 3 to 15 s, while a user with nine never is.
- A fixed starvation interval of 2 s made every job starved on 18 slots, and small queries took 40 s. It now grows with the
  jobs per slot.

## Not tried

Decoding and merging in a separate process, sharding queries over the three masters, and reports that list only changed jobs.
