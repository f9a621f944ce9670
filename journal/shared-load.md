# 300 analysts and 60 queries

The targets were 90% busy slots, small queries within 3 s at p95, shares within 10% and a view every 5 s.
even-data-at-scale.md has the figures.

## First attempt

Only the first target was met. Each row is one run of `benchmarks.scale.shared_load`, and most rows bundle several changes, because a run on 600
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

### What we concluded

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

## Second attempt

We planned to move merging out of the leader's process, shard queries or report only changed jobs. **None was needed, and the
first attempt's diagnosis had missed the main cause.** What helped was printing, for each kind of query, when the leader and the
client reached each stage. 60 workers with a tenth of the files give the leader nearly the load of 600, at a sixth of the cost.

Each row is one run of 30 s on 60 workers, and includes the rows above it. Clients were 40 ms from the leader.

| Change | Small: median, p95 (s) | Longest wait for a view (s) | Leader: timer delay, commit (ms) |
| --- | --- | --- | --- |
| New job order (below) | 14.3, 26.8 | 18.3 | 49, 1,159 |
| Requests share a leadership check through a task instead of a lock | 5.5, 6.9 | 9.0 | 63, 1,120 |
| Less work per job and report; cached sizes; fewer flushes and commits; payloads from the heap | 3.8, 4.9 | 7.0 | 44, 915 |
| GIL switch interval of 10 ms instead of 1 ms (dropped for 2 ms) | 3.9, 4.8 | 8.2 | 36, 910 |
| One GIL release to pack or unpack a partial, and one buffer to hash, write and send | 2.5, 3.6 | 7.1 | 17, 591 |
| Large blobs to both followers; urgent packets shorten running ones | 2.1, 4.3 | 3.9 | 10, 375 |

- **The lock.** The leader finished small queries in 2.5 s, and clients saw them after 14 s. Every request queued on an
  `asyncio.Lock` to learn that a shared read had already confirmed the term. A lock wakes one waiter per loop iteration, and
  iterations took 40 ms. Overdue clients then probed the followers four times a second.
- **The GIL.** Other threads switched 6,600 times a second, and the loop waited for the GIL 1,060 times a second. A batch of 51
  histograms handed it over about 1,000 times between its socket and its blob. Batching left 3,900 switches.
- **Replication.** A 20 MB blob took 0.7 s to write and 2.4 s to wait for its turn, because all went to one follower.
- **Fresh memory** costs 3.5 ms per MB on these virtual machines, which return free pages to their host. Each payload was a new
  mapping, and the heap was trimmed every 10 s; now it is every 60 s.
- **The first load on a new cluster cost the leader its lease**, twice. We first blamed its disk. Sixty submissions each stored
  the same 53 modules, in 3,000 concurrent writes. They now share them, and 32 run at a time.

### Job order

Keeping every job on few workers wasted reads, and spreading every job wasted 20 MB flushes. Now only jobs with large partials are
confined. Their workers keep the partial while they run other jobs, so the order needs no affinity bonus, which had let users run
3 s ahead. Users are charged measured slot time, and can save 8 s of their share instead of 4 s, which covers a query's tail.
Packets shrink with the site's backlog instead of the job's. With 45 queries on 600 simulated workers, two runs each:

| | Seconds (ideal 13.5) | Pulls | Busiest sub-master |
| --- | --- | --- | --- |
| Before | 15.9, 17.0 | 65,000 | 50%, 59% of a core |
| New order | 14.1, 14.3 | 34,000 | 48%, 53% |
| Also small partials in reports, 0.6 s heartbeats, unchanged holdings skipped | 14.2, 14.3 | 34,000 | 43%, 46% |

### Losing a sub-master

On two sites of 100 workers, shares were 0.82 to 1.05 and small queries took 3.4 s at p95, with the sub-masters' loops 90% busy.
Losing one sub-master sent all its workers to the other, and p95 rose to 16.6 s. A quarter of the survivor's time went to TLS
handshakes, since each concurrent delivery needs a connection. Three changes followed, not measured apart: workers fail over in
groups of ten to different sites; small partials travel in reports; and the leader recomputes where chunks can be read with set
operations instead of a loop over replicas and sites.

### Pull latency with ten queries

On 10,000 simulated slots and a busy machine, two runs each, p99 was 15 and 18 ms with the new job order. Smaller grants and a
rarer scan for overdue packets gave 14 and 15 ms. Sharing one report among several packets cut the sub-master's CPU from 70% to
58% and left p99 as it was. Forgetting chunks at delivery instead of at commit, and a garbage collection threshold of 100,000,
gave 19 and 22 ms, and were dropped. Over 95% of the slow pulls fall in the first seconds, while grants arrive and every worker
fills its queue.

### The first query of a cluster

Workers fetched every module again for each user, and their first fetch made a sub-master perform 100 TLS handshakes at once. They
now cache 32 MB of modules and keep one call connection open. Neither gain was measured apart from spare executors
(executor-start.md). Together they took the first light query on 600 workers from 7.4 to 3.4 s, in one run each.

### Heavy query

Executors get about 80% of a worker's only core. On ten workers, `top` gave 11 to 14% to the virtual machine's memory monitor
(`kdamond`), 3 to 4% to its agent and network tunnel, 2% to other tenants and **1% to the worker daemon**. That alone made
1.22 times CPU time per slot. It varies: in one later run executors got 91%.

### On 600 workers

The first run met every target but the wait for views of 20 MB results. A later run on the same cluster was slower: small queries
took 3.7 s at p95 instead of 2.8 s. We did not profile it. One suspect was that the leader listed every module of all 1,100
retained queries each second to collect garbage. It now keeps reference counts, with no measurement of the gain.

## Third attempt, on one machine

### Pull latency

We blamed grant intake and garbage collection. Counting reports per second showed the main cause: one packet of an unmeasured job
stopped a ten-slot worker's prefetching, so for the first seconds every packet needed its own report, three times the usual rate.
Rows are cumulative, on two sites of 1,670 slots, with two or three runs each.

| Change | p99 with ten queries (ms) |
| --- | --- |
| None | 13.5 to 18.0 |
| Prefetch if the worker's packets together end often enough | 7.1, 7.3, 13.1 |
| One `update_jobs` per directive; less work per granted chunk | 5.5, 6.9 |
| Collection thresholds of (2000, 3, 333) instead of 20,000 | 6.7, 10.5, 12.0 on a busier machine; the longest pause fell from 27 to 8 ms |

On 10,000 slots, alternating with 360e978, all three took p99 from 18.7 to 33.8 ms to 6.3 to 8.9 ms in six runs each. With one query
it was 4.8, 5.5 and 11.0 ms before, and 6.3 to 6.9 ms after. The 8 ms scan for overdue packets remains.

### Views of 20 MB results

`benchmarks.scale.simulated_load` reproduced waits over 5 s once links were limited to 300 Mbit/s. Most were a query's last wait.
The four write permits were always taken, so each commit queued for 1 s and wrote for 1 s, and the last commit first waited for
the previous one.

| Option | Longest wait (s) | Median last wait (s) |
| --- | --- | --- |
| None | 5.2, 5.5, 5.8, 6.3 | 4.1 to 5.5 |
| Live commits queue in arrival order, and first and last ones bypass them | 4.8, 6.0 | 2.4, 3.3 |
| The same, most overdue first (kept) | 3.8, 4.2, 4.5, 4.6, 4.7 | 2.0 to 2.5 |
| At 350 Mbit/s, a flush every 3.2 s instead of 2.5 s (dropped) | 4.7 to 5.5 | 2.6 to 2.3 |

Small queries' p95 is either about 3 s or about 9 s in this benchmark. In the one run that we broke down, the slow ones belonged to
the busiest user, at 1.24 times a fair share, and were about 5% of all. The high value came in two of four runs without the queue and
in all five with it. The queue is not the cause: on an idle 32-core machine, four alternating runs each gave 9.3 to 9.7 s without
it and 9.0 to 9.5 s with it. There it cut the longest wait only from 4.5 to 4.9 s to 4.2 to 4.5 s, and typical queries by 11%.

The largest single cost under the leader's GIL was recomputing every job's orders for six sites at each submission. Reusing them
until the next report cut `_complete_orders` from 13% to 5% of samples, in profiles of 60 and 120 workers. The leader's total CPU
time did not change measurably, so 3c38ef6 removed that cache. No other function of ours takes over 3% by itself, apart from socket writes.

### Growth with finished queries

We ran 8,000 small queries on one cluster of real processes at 360e978. Sub-masters stayed at 50 MB and 6.2 to 6.9 ms per query.
The leader grew by 10 kB per query, and went from 11.6 to 13.5 ms. That is too little to explain the slower second run after 1,100
queries, **which did not recur here**: two runs of the shared load used 43 and 41 s of the leader's CPU. Its memory does grow
between runs, by 0.4 to 0.7 GB, about the size of the finished results, which it caches up to a tenth of `memory_limit_bytes`.
