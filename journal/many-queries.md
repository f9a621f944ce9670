# A burst of 1,000 queries

**Problem.** With three masters, stopping 1,000 queries took 14 to 85 s against a target of 10 s, and views were up to 22 s old against 10 s. The first design was
[turns](site-rotation.md) with one blob per view.

`benchmarks.many_queries` runs them on 120 simulated workers of 20 slots, at six sites 40 ms apart. "Shared" is five cores of a loaded machine, which the benchmark saturates. "Quiet" is an idle machine of 32 cores.
Every figure is from one run, unless a range is given.

## Commits

Transactions were already shared. The rest of a commit was not: a file with two fsyncs on each master, two calls, and later a tombstone and three deletions. All blobs waited in one queue, so a stop
waited twice behind the live views of every other query, 5 s each time.

| Change, cumulative; shared | Leader's CPU | Stopping all |
| --- | --- | --- |
| None | 67, 68% | 14.5, 49 s |
| A stop orders its flush at once, and shares the commit of the last batches | 69% | 75 s, at a load of 50 |
| **A total of up to 16 KiB is part of its state record** | 46 to 56% | 4.0 to 6.5 s in eight runs |
| Results of 4,000 numbers, which exceed that: up to 16 blobs share a call | 68, 71% | Unfinished after about 60 s; 9 s per call |
| Their live commits wait in a queue that stops and final commits pass | 70% | Ended early; 1.4 to 2.7 s per call |

The second row was measured last, with the limit of the third set to 0. It saves a transaction, but not the wait in the queue.

Quiet, tiny results stop in 4.2 and 4.3 s. **Results of 4,000 numbers still saturate the leader:** views are up to 13.5 s old, and stopping takes 25 s.

| Option | Verdict |
| --- | --- |
| One file for many queries' totals | Not built. A stopped query would pin the others' outputs, also after their deletion. It is the next step for results of 16 to 256 KiB. |
| 64 instead of 8 threads for small blobs | No gain: 1,350 to 1,580 writes per second either way, at 1.4 ms of CPU time each |
| A higher limit for totals in records | Not built. A new leader reads all records before it answers. |

**A wrong guess.** The collapse of stops looked like a churn of connections, since 64 writes exceed the 32 idle connections of the pool. Shared calls did not cure it. Timing each step showed 0.3 s in the call and 5 s before it.

## The age of views

Cheaper commits left the oldest view at 17 to 21 s. Logs of the late jobs showed that their chunks had not started. A turn lies on one or two workers, and roots took turns in a fixed rotation without feedback.
Some workers thus had 20 jobs and 12 s of work, and others 3 jobs.

| Shared | Median | The oldest of 1,000, sampled every 2 s |
| --- | --- | --- |
| Before | 3.2 to 3.4 s | 17.5 to 20.7 s |
| The fifth of the turns with the oldest views gets three times the median priority, and samples follow after 7 s instead of 9. Removed; it is in 01b0704c. | 2.6 s | 9.6 to 21.8 s |
| **A turn goes to the roots with the fewest chunks in unfinished turns,** with the same samples | 2.4 s | 7.0 to 8.4 s |

The priorities failed because nearly every job at such a worker was late. Quiet, the first sample after the burst had 10.1 s, and the others 7.1 to 7.4 s. During the burst, new jobs seem short and preempt the others, whose views
reached 11 s.

## CPU time per submission: missed

The figure is the leader's whole CPU time during the burst, divided by the queries, so it includes those that already run and grows with the client's time.

| Benchmark | Burst | Per submission |
| --- | --- | --- |
| 1,000 queries, three masters, eight client processes; quiet | 7.8, 8.2 s | 7.1, 7.4 ms |
| The same with four; shared | 9 to 15 s | 5.1 to 8.5 ms, against 8.2 and 14.3 before |
| `limits/many_queries.py`: 300 queries, one master, one client process; shared | 5.5 s | 5 ms |
| The same, quiet, where the client needed 48 to 60 ms per query | 14.5, 17.9 s | 17, 24 ms |

In the third row, the requests themselves have 44% of the samples with the GIL, or about 2.3 ms each: the first plan and grant, and a send to the site. With 1,000 running queries, reports have 32% and ticks 10%.
Neither design reaches 5 ms reliably. That would take fewer turns per second, which ages the views, or several scheduling processes.

## Short queries

The same records shorten a trial. Three masters, six files, the client beside the leader; medians of 25 to 40, shared.

| Change | Before | After |
| --- | --- | --- |
| A final total of up to 64 KiB is committed in its record, and moves to a blob afterwards | 206 ms | 162 ms |
| The first view of up to 64 chunks waits 0.15 s for the last batch, instead of delaying the final commit | 162 ms | 128 ms |
| A query's first view is chosen after the confirmation of leadership. The client asks 45 ms after `submit`, as one 40 ms away would. | 203 ms | 161 ms |

The move keeps complete queries' records small, and the archive as it was. If the leader fails before it, the total stays in the record.

## Retry policies on one attempt table

See [attempt-table.md](attempt-table.md).
