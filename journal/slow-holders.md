# One slow holder of unreplicated files

Open traffic on 480 workers collapsed: 37 of 266 queries did not finish, and trials took 52 s at p95. No answer was wrong. One worker of the fullest site had lost
35 to 40% of its core to the hypervisor, and spent the rest on sending 12 to 16 MB/s to readers at every site. A trial's chunk was duplicated 5 to 7 times.

Each job saw a slow worker and moved its chunks away. Their readers waited in the same queue, became overdue and were duplicated, which lengthened the queue.
Readers at other sites also differ from job to job, so they miss their caches.

The virtual model reproduces this with 36 workers and 50 s of arrivals, if the worker with the most unreplicated files processes at 0.15 and sends at 0.12 of the usual speed.
Trials were cut off at 40 s and other queries at 60 s. Each cell has two seeds, with one run each.

| Design | Trials' p95, s | Mean time, s | Queries cut off at 60 s | MB sent | Reads across sites |
| --- | --- | --- | --- | --- | --- |
| Before learned transfer costs and cross-site prefetch | 32, 40 | 24.9, 29.7 | 26, 28 | 1267, 1578 | 847, 999 |
| With them | 26, 40 | 24.3, 31.7 | 24, 26 | 1467, 1753 | 1188, 1412 |
| No duplicates of waiting chunks, and a limit on readers | 25, 40 | 23.2, 29.4 | 23, 25 | 1100, 1242 | 756, 675 |
| **Also remember the root for all jobs; one reader for a long job** | 3.5, 33 | 19.1, 24.1 | 17, 16 | 712, 795 | 8, 82 |
| The same with six readers | 6.2, 40 | 21.0, 25.1 | 20, 19 | 700, 813 | 8, 83 |
| The same with three readers for a short job | 29, 22 | 19.8, 23.3 | 15, 18 | 749, 747 | 8, 78 |

The chosen design removes the amplification, but not the overload. The worker would need about 360 s to process its share, 126 s to send it, and 60 s if
its readers cached each file. Only a second copy of its files would remove that bound. The model's file service is first in, first out, so it
shows neither the serving gate nor turns among jobs. The design has not been measured on real workers.

## The second design: one reader per file

That mitigation failed on 60 machines, where a real-time process took 85% of one worker's core: 169 of 270 queries completed, and 192 on faster machines. Duplicates were no longer the cause.
Each of the holder's 59 unreplicated files was fetched by five workers in the median, because every job found the slow worker anew and chose readers by their load at that moment.

- A site keeps each worker's slowdown across jobs, and tells the leader. A slow worker runs no chunk of popular data.
- Each popular file has one reader: the first of its root's partners in rendezvous order. That reader's cache serves all later jobs.
- Data is popular as soon as a second query runs over it. Before, the first had to end, which is what the slow holder prevented.
- The file service orders reads by priority, and checks cached files in batches. That part belongs to the read path, and is in every figure on machines below.

The virtual model got a file service that orders by priority and takes its executors' core while it works. `benchmarks.virtual_traffic --cases slow-holder --workers 36 --seconds 50`, seeds 1 to 3:

| Placement alone | Mean time, s | Scans' p95 | Trials' p95 | MB sent by the holder |
| --- | --- | --- | --- | --- |
| Before | 19.6, 27.1, 22.0 | 15, 92, 25 | 3.9, 5.7, 4.8 | 962, 1,043, 1,135 |
| One reader per file | 8.8, 9.9, 9.4 | 12, 14, 15 | 3.4, 7.2, 3.4 | 473, 553, 582 |
| With the stricter test for a slow worker, below | 9.0, 12.9, 11.9 | 15, 13, 16 | 4.5, 7.6, 4.7 | 498, 602, 718 |

About 450 MB is each column once, which takes this holder 47 s. All those arrivals fall into that time, so **the trials' p95 does not improve in this model.**

| Real processes, one run each | Before | After |
| --- | --- | --- |
| 24 local workers, one stopped for 94% of the time; 51 queries in 45 s, and 15 s to finish | 21 complete; trials 2.6 s, p95 unfinished | 51; 0.76 and 3.4 s. The host was busier in the first run. |
| 60 machines, 270 queries in 180 s, cold caches | 192 complete | All that were not cancelled; trials 0.64 and 2.2 s, mean 4.2 s |

The first row is `benchmarks.uneven.traffic --local DIRECTORY --workers 24 --rate 1 --seconds 45 --drain-seconds 15 --analysts 10 --slow-holder 0.06`. Both rows predate the stricter test.
On the machines, 92% of the calls on the holder's files ran at each file's main reader. Every query of over 30 s arrived in the first 17 s, while the files were being copied. With the stricter test those took 23 to 76 s instead of 8 to 58 s,
in a run that lost a machine. That copying is the bound: only a replica made before the slowdown would remove it.

### What failed

| Attempt | Result |
| --- | --- |
| A slowdown is the median of the last seven runs, and an overdue run counts as 6 | **Normal traffic on machines got worse:** mean 1.93 to 2.79 s, the burst 12.6 to 28 s. The virtual model did not show it. First runs, runs of 10 ms and the daemon's own serving made healthy workers seem slow. They then got only trials, whose runs are all first runs. Counting none of those, and each file once, gave 1.83 and 15.8 s. |
| Reads in the order of least service | Scans waited 20 to 40 s, since every new long query first got as much as the scan had had. |
| A trial joins a fetch that a long query has queued | It waited 25 to 32 s. |
| A slow worker's roots are congested for data that is read once, too | `mixed` went from 1.21 to 1.49 times its ideal in one seed. |
| The slowdown across jobs is a floor for a job's own | With two slow workers of three, the job's median became theirs: 38 to 48 s. |

A root also counted as a slow disk once a run and its duplicate were both overdue, and its unreplicated chunks then got no duplicate for 60 s. One scan waited 43 s for that.

## The third design: a starved holder stays at its site

On 480 workers, that design completed 167 of 270 queries, and 38 ended `incomplete`. By their errors, the holder was mostly at no site from about 80 s on. Its counters were not fetched, so the cause comes from the code and the model:

- After 3 s of silence its sub-master removed it, and it tried the next site's, then another every 1.5 s. Each site chose three new readers with empty caches, and gave it a shard to sum in every 22 MB round.
- While it was silent, and after any failed read, its chunks could go to every worker of the site. A failed read also made it run chunks again.
- Half of its events have another replica, but the leader weighed that anew in each job.

A worker is now **starved** if its daemon's `cpu_slowdown` has been over the limit for 2 s. Both ends then wait 20 s instead of 3 s, only its partners may read from it, the leader avoids its replicas in all jobs, and it joins no round.

**The limit.** The holder has the only copy of 72 files with 3.5 million events, and 105 queries read some of them. Processing those would take about 104 s of CPU time, or 690 s with 15% of a core. Sending each column once is about 320 MB.
It sent 6 MB/s while its core was full, since the hypervisor took 6 of its 15 points. So no schedule ends the first queries that need all columns before 53 s. Later ones need only checks of cached files.

`benchmarks.virtual_traffic --cases starved-holder --workers 36 --seconds 50` gives the holder a tenth of its speed, and drops its control messages for 4 of every 10 s. The figures are from a script with the same faults, for seeds 1 and 2. Each column once is 392 and 400 MB.

| Virtual time | Readers | MB sent | Mean time, s | Scans' p95 |
| --- | --- | --- | --- | --- |
| Before, without the silences | 5, 5 | 472, 458 | 9.9, 10.2 | 5.6, 12.9 |
| After, without them | 3, 3 | 428, 443 | 8.8, 12.0 | 6.1, 13.7 |
| Before | 17, 17 | 1,423, 1,584 | 30.4, 39.5 | 59, 178 |
| **After** | 3, 3 | 423, 414 | 8.9, 10.6 | 6.1, 14.4 |

| 480 machines, one run each, on different machines | Complete | `incomplete` | Trials: median, p95 | Mean | Slowest | Longest gap |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 167 | 38 | 1.0, 4.9 | 45 | Unfinished | 209 |
| **After** | All 267 that were not cancelled | 0 | 0.57, 2.5 | 7.3 | 106 | 30 |

Three workers ran all but one of the 4,327 calls on its unreplicated files, and seven peers ever connected to it. Its core was full until 90 s, in which it sent 510 MB: 1.7 times the limit in time, and 1.6 in bytes.
It was never removed, and the logs do not show whether it needed the longer timeouts. The four changes were not measured separately.

**The cost.** If a sub-master dies, a starved worker's files are unavailable for 20 s instead of 3 s. A starved worker is not recognized if most of its site is starved too.

| Not built, or failed | Why |
| --- | --- |
| Admission control at the holder's listener | A refused caller has already cost it a connection, and retries elsewhere. |
| The worker scales its own timeouts by its `cpu_slowdown` | It lacks the site's median, so every worker of a busy machine would fail over late. |
| Reproducing it with 36 real workers on three cores | All of them were overloaded, so the run said nothing about the holder. |

## A slow storage server

Time over the ideal in virtual time, two seeds, with two servers per site and two replicas. One server has a fraction of the usual 2 GB/s, and needs 0.2 to keep up.

| Design | None slow | 0.15 | 0.08 | 0.03 | 0.08, short chunks | All at 0.125 |
| --- | --- | --- | --- | --- | --- | --- |
| **The site's rate, and avoiding a root whose reads take three times a run's estimate** | 1.14, 1.15 | 1.19, 1.22 | 1.18, 1.21 | 1.29, 1.22 | 1.24, 1.23 | 2.25, 2.33 |
| Avoiding it from half a run's CPU time | 1.14, 1.15 | 1.15, 1.17 | 1.16, 1.16 | 1.18, 1.18 | 1.17, 1.14 | 3.08, 2.86 |
| Only if its runs wait five times as long as another server's (ee9050f9) | 1.14, 1.15 | 1.16, 1.19 | 1.18, 1.17 | 1.29, 1.22 | 1.16, 1.16 | 2.95, 2.80 |
| The same, for 3 s instead of 60 s | 1.14, 1.15 | 1.15, 1.16 | 1.18, 1.18 | 1.29, 1.22 | 1.16, 1.17 | 2.96, 2.75 |

The first stays. The others gain up to 9% with one slow server, and lose 18 to 37% if all are saturated: slots then pile up at one server after the other, so each seems slow in turn.

## Costly chunks and one reader per file

With one reader per file, a costly file's subchunks could reach only one partner on a busy site. Chunks that repay a miss may now go to the others, unless their root is congested. The median of a burst of six `combinatorics`
on 60 virtual workers, averaged over eight seeds, was 13.0 s before either change, 12.8 s with one reader and 12.4 s now. Single seeds differ by more.
