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
