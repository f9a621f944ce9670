# Where the time goes

Each section is one commit's main job at full size, with its limit, its tail and the cause of that tail.

## 94c0d2c

The cluster had six sites, 40 ms and 1 Gbit/s apart, three masters and TLS. Each worker was a virtual machine with one core and 4 GiB.
The target has 600 workers, but only 500 machines could be had, so the largest runs used 480 workers, 32 TB and 640 million events.
Twelve workers with 33 files each carry the same load per worker. The hosts were shared with other tenants, which took 3% of the
median worker's time, 31% of the worst one's and 52% of one sub-master's.

A full-size file has 2 GB and 40,000 events. The query reads all 40 of its collections, or 10, and returns 20 MB. Every view that was
checked was right. A row is one run unless it has a range, and times are in seconds. This release had no timeline of its workers, so
the shares come from `/proc/stat`, sampled four times a second on each machine, and the phase from the workers' execution logs.
Sending is part of the kernel's share, and background work is part of the user share. The causes are inferred from those counters; no chunk was traced.

| Query | Workers | Time | Limit | Start of the last chunk: half, 90%, last worker | Up to the 90%: user, kernel, idle, stolen | Cause of the tail |
| --- | --- | --- | --- | --- | --- | --- |
| All bytes | 12 | About 775, from 65% at 503. First view at 21. | 122 | Not reached | 51, 43, 0, 5% | No tail: all were busy. Each chunk exhausted the memory and restarted in parts, so the disks delivered 1.9 times its bytes. |
| All bytes, `chunk_size=2500` | 12 | About 565, from 14% at 78 | 122 | Not reached | | |
| A quarter | 12 | 72. First view at 6.8. Dask with tuned uproot took 136. | 31 | 65, 68, 69 | 72, 25, 1, 2% | No tail |
| A quarter, from disks of 150 MiB/s | 12 | 107 | 79 | 99, 101, 105 | 53, 21, 1, 5%, and 20% on disk | Computing hides only a part of the reads. |
| The same, with a disk of 5 MiB/s, a power loss and a 20 s partition | 12 | 127 | | | | |
| A quarter | 480 | Unfinished at 200: half at 60, 90% at 119, 99% at 165 | 120, at the rate of the first half | 125, 154, 193 | 49, 30, 14, 6% | Slower machines and background work; see below |
| The same, with 24 workers killed and a power loss of the leader | 480 | Unfinished at 170: 99% at 153. Views at most 6.6 apart. | | 120, 142, 162 | 49, 30, 15, 5% | The same. The faults added little. |
| Registration of its 64 TB of replicas | 480 | About 490; on 12 workers, 140 | | | | The slowest disk |
| Three cached columns of small files | 480 | 1.9 to 2.4; 7.9 as a default client's first query | 0.4 | 0.6, 0.9, 1.5 | 29, 9, 58, 4% | Round trips at both ends |
| 22 MB of histograms from small files | 480 | 11.2 to 15.5 | 2.7 | 3.6, 4.4, 6.0 | 47, 15, 31, 6% | Reads from other nodes, then the merge |
| Combinatorics of uneven cost | 480 | 24, with 99% of the events at 14 | 3.9 | 10.9, 12.6, 16.9 | 47, 14, 30, 7% | More work: a costly chunk has only one slot. |

### How the limits were counted

A bare loop that reads the baskets, decompresses them, swaps their bytes and sums them ran on the same twelve workers, at 330 to 740 MB/s
per core and 530 on average. The full-size limit is the query's bytes at that rate. The loop did not run on the 480. With slow disks, the
limit is the time for the 12.4 GB that each one delivered. For small files it is the query's CPU time per slot, plus 0.1 s of round
trips, or plus 1.3 s where a large result needs a pipelined merge.

### The tail on 480 workers

- **A slow machine kept its files.** The ten workers that sent the most had lost 15 to 27% of their time to other tenants. They ran only 4 to 16
  chunks each, while their neighbors pulled 9 to 12 GB from them at about 55 MB/s. Every one of those files had a replica at another
  site. A quarter of all slot time, 15,500 s, went to waiting for bytes.
- **A worker without chunks still worked.** It read 170 to 190 MB/s with 85% of its core, for at least 30 s after the query had been
  stopped, and wrote almost nothing. The code suggests that it was transcoding for the column cache, although no query read those bytes again.
- **A large result took 5 s after its last chunk.** In the fastest 22 MB run, that chunk ended at 6.2, the leader had the last batch at 9.5 and had
  committed it at 10.7, and the client had the view at 11.2. Each worker wrote 107 MB on the way.

### Open traffic on 480 workers

45 analysts, each in a process of their own, submitted 69 queries in 60 s, with more heavy ones than the standard mix has. Owners cancelled
a few. The run ended 30 s after the last arrival, and an unfinished query counts with its time until then. Pairs are the median and
p95, since 69 queries have no p99.

| Clients | Complete; unfinished | Trials on 1 to 5 files per data set | Scans of three columns | User, kernel, idle, stolen |
| --- | --- | --- | --- | --- |
| Default | 12; 49 | 55, 88 | 67, 91 | 68, 26, 0, 5% |
| With `PYTHONHASHSEED=0` | 55; 9 | 5.7, 14.8 | 14, 24 | 45, 29, 11, 11% |

With default clients, 81% of the slot time went to start-up and 4% to the analyses: every client process made every worker start an
interpreter. The earlier benchmarks had hidden this, because all their analysts shared a few processes. With the fixed seed, the
leader used 1.1 cores, a `submit` call took up to 4 s, and five sampled trials waited 1.3 to 14 s from their last chunk to their commit.
Each worker wrote 14 MB/s, and its daemon took 15% of the core.

### What follows

| Finding | Remedy |
| --- | --- |
| Twelve workers are busy, at 2.3 and 6.4 times the limit. | Less work per byte: chunks that fit in memory, and fewer copies and page faults |
| 480 workers have a tail of 40 s or more. | Move a slow worker's chunks to the other replica, and do no background work for data that is read once. |
| Short queries mostly wait. | Fewer round trips, and a merge whose steps overlap |
| Default clients collapse the cluster. | Clients adopt the workers' hash seed. |

## Questions that need separate machines

1. With chunks that are divided by their bytes and with the new reads, how near is the full-size query to the bare loop on workers that really have
   one core, 4 GiB and a disk of their own, and what takes the rest? On one machine, the files stay in the page cache, the kernel never has to reclaim
   memory, and all workers share one disk. Twelve workers are the fewest that give six sites a neighbor each.
2. Does open traffic from 45 default processes complete on 60 workers, and what do its queries wait for? Those processes and workers do not fit on one
   machine's cores together.

3. Does the new design hold on 480 workers? Only there are some machines much slower than the rest, do 80 workers merge in one round, and does the leader handle 16,000 files
   per query. The run times the registration, both full-size queries, the three queries of small files and open traffic, and then a quarter and a skim while 5% of the workers and the
   leader are killed and a site is cut off for 20 s.
4. What does less Python per branch gain on the same twelve machines, also with slow disks, and how long does Dask take there with its best settings? On 60 workers, how long do
   Dask's 22 MB result and the registration of 20,000 files on storage that verifies its own checksums take?
5. What do the changes that followed from the third question gain on 480 workers? The sites' imbalance and the final merging round do not show on fewer.

The second question is asked twice: once early enough to act on the answer, and once for the final code.

## e8b47a4e: full size on twelve workers

Chunks are now divided by their bytes, and executors read ahead into their own memory. The cluster had the same form as above: twelve one-core workers, 400 files,
804 GB. The machines were others, and slower: the bare loop ran at 364 to 438 MB/s per core for a quarter, and at 302 to 434 for all bytes, about 400 on average against 530.
From the page cache it reached 338 to 476, so the processor is the limit, not the disk. Compare ratios between the two commits, not seconds.
All figures are from `benchmarks.full_size` and the product's timeline. Every view was checked and right.

| Query | Time | Limit; ratio | Last chunk ends: half, 90%, last | Up to the 90%: computing, kernel, disk, sending, stolen, waiting | Disks delivered, of the query's bytes | Cause of the last workers |
| --- | --- | --- | --- | --- | --- | --- |
| All bytes | 216 | 170; 1.27 | 205, 215.6, 215.7 | 81, 7, 0, 4, 1, 7% | 749 of 817 GB | Two needed more CPU time per event. A third had waited 38 s for chunks. |
| A quarter, the cluster's first query | 54.1 | 41.6; 1.30 | 48.3, 53.0, 53.3 | 75, 11, 0, 4, 1, 8% | 169 of 205 GB | More CPU time per event |
| A quarter, with profilers on two workers | 55.1 | 41.6; 1.32 | 51.6, 52.3, 54.5 | 74, 14, 0, 4, 1, 7% | 140 of 205 GB | More events |
| A quarter, from a new process | 58.9 | 41.6; 1.41 | 55.2, 56.5, 58.2 | 70, 15, 0, 5, 2, 8% | 165 of 205 GB | More CPU time per event |
| A quarter, from disks of 150 MiB/s | 95.9 | 77, for the bytes delivered; 1.24 | 92.1, 94.5, 95.2 | 44, 9, 37, 5, 1, 3% | 146 of 205 GB | More events; their disks |
| A quarter, with one disk of 20 MiB/s | 60.9 | 45, for eleven workers; 1.35 | 57.9, 59.3, 60.1 | 67, 15, 6, 5, 2, 6% | 153 of 205 GB | More events, which they took over |

The ratios had been 6.4 for all bytes, 2.3 for a quarter and 1.35 with slow disks. Views were at most 3.8 s apart, and the result followed the last chunk within 0.8 s.
The first view took 2.5 to 3.3 s, but 7.9 s in the first query, although the leader had committed it at 2.6 s. That delay was not traced; its length fits the compilation of the output kernels on the client's new machine.
Registration took 124 s.

- **Python per branch and call is the largest cost beyond the loop.** In `perf` samples of one worker that read all bytes, zstd had 47%, the interpreter 25%, numpy 7%, the kernel 7%,
  copies 4% and checksums 3%.
- **All waiting is in the last fifth.** In the third run of a quarter, no worker was idle until 45 s, and five were idle ten seconds later. No byte came from another
  node, and the second replicas did not even out speeds that differ by only 10 to 15%. This commit precedes the choice of replicas by finish times.
- **A slow disk is idle for a fifth of the time,** since the query took 96 s for 77 s of transfers.

The benchmark flatters merging. All files have the same events, so only about a quarter of the histogram's bins are filled, and 1.7 GB of batches took 260 MB on the workers' networks.

## e5e7ffa7: open traffic on 60 workers

`benchmarks.uneven.traffic --workers 60 --analysts 44 --timeline`, once: 270 queries in 180 s from 45 default processes, each with an ordinary token and no earlier query. The
processes shared one machine of eight cores, on which the output kernels were already compiled. The column caches were empty at first, and the files had just been written.
**All 267 queries that their owners did not cancel first completed, with right answers.** 94c0d2c had completed 12 of 69, on eight times the workers and with a heavier mix.

| Queries | Count | Median | p95 | p99 or slowest | CPU, start-up, contention, waiting for bytes, in % of their slot time |
| --- | --- | --- | --- | --- | --- |
| Trials of up to 30 files | 150 | 0.58 | 2.8 | 3.6 | All trials: 42, 34, 23, 3 |
| Scans of whole data sets | 33 | 1.7 | 8.6 | 11.5 | All whole data sets: 52, 8, 32, 15 |
| The burst of six `combinatorics` | 6 | 17.1 | | 17.9 | 55, 7, 34, 26 |
| All that were not to be cancelled | 257 | 0.90 | 10.9 | 25.8 | |

Those shares overlap: start-up is partly CPU time, and a query also waits for bytes without a slot. The mean worker spent 25% computing, 14% in the kernel, 13% sending and merging,
5% stolen, 2% waiting within chunks and 40% without chunks. The leader used 0.33 cores, and views were at most 4.5 s apart.

- **The slow scans were the first ones, and had a long tail.** In the slowest, half of the workers had finished at 2.4 s, 90% at 8.5 and the last at 11.2. The last workers were all at the site with
  the most data, and had waited 3 to 4 s for bytes from other nodes.
- **The slowest trials had a large result or a costly chunk.** Of 3.6 s for 22 MB, 2.2 to 2.5 s followed the last chunk.
- **Fresh pages are the largest single cost.** Zeroing them took 16% of one worker's busy time in `perf` samples.

## 53a12d52: full size on twelve workers, alternating with the release

Replicas are now chosen by finish times, and subchunks have at most 128 MiB instead of 256. On a third set of machines, the bare loop ran at 352 to 480 MB/s per core, and its
limit for all bytes was 155 s before the queries and 160 s after them. All nodes were restarted before each query of a quarter, so each was a default client's first. Every view was checked and right.

| Query | 94c0d2c | Time | Limit; ratio | Last chunk ends: half, 90%, last | Up to the 90%: computing, kernel, disk, sending, stolen, waiting | Disks delivered | Cause of the last workers |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A quarter | 75.4 | 52.3 | 39.1; 1.34 | 50.4, 51.5, 51.5 | 80, 11, 0, 6, 1, 1% | 165 of 205 GB | More events |
| | 78.5 | 56.9 | 39.1; 1.45 | 53.2, 56.2, 56.2 | 77, 14, 0, 6, 1, 2% | 116 GB | More CPU time per event |
| | 79.7 | 59.6 | 39.1; 1.52 | 54.2, 58.8, 58.8 | 75, 14, 0, 6, 1, 4% | 124 GB | More CPU time per event |
| All bytes | Not repeated | **263** | 155; **1.70** | 251.0, 262.9, 262.9 | 83, 6, 0, 7, 1, 2% | 738 of 819 GB | More CPU time per event |

A quarter is 1.3 to 1.4 times as fast as with the release. The first view took 2.6 to 3.0 s, against 5.9 to 7.2, and views were at most 3.9 s apart. The first
query's delay at the client was gone. Registration took 163 s against the release's 124, once each; that was not investigated.

**The waiting has gone, but all bytes became slower: 1.70 times the limit, after 1.27 at e8b47a4e.** Those are single runs on different machines, but the profile changed too. The calls doubled
to 6,400, and their CPU time rose from 2,169 to 2,670 s. In ten seconds of `perf` samples early in a further query, the interpreter had 36% and zstd 26%, against 25% and 47% before. Each call pays for 400
branches, so the halved calls are the likely cause. No run has isolated that; [on one machine](call-sizes.md), the smaller calls had cost nothing. The daemon's share rose from 4% to 7%.

What stands in the way now is the cost per branch and call. The next experiment is both subchunk sizes, alternately, on such workers. Slow disks and faults were not repeated, and no run had more than twelve workers at full size.

## d38844b7: open traffic on 60 workers

The same command and arrivals as at e5e7ffa7, once, on other machines. **Again all 267 queries that were not cancelled completed, with right answers.** The queries needed 11% less
CPU time here, so a gain of that size may be the machines'.

| Queries | Count | Median | p95 | p99 or slowest | At e5e7ffa7 |
| --- | --- | --- | --- | --- | --- |
| Trials of up to 30 files | 150 | 0.44 | 1.8 | 2.7 | 0.58, 2.8, 3.6 |
| Scans of whole data sets | 33 | 1.3 | 8.8 | 10.6 | 1.7, 8.6, 11.5 |
| The burst of six `combinatorics` | 6 | 14.7 | | 16.1 | 17.1, slowest 17.9 |
| All that were not to be cancelled | 257 | 0.71 | 10.6 | 26.1 | 0.90, 10.9, 25.8 |

The limit of a trial is about 0.1 s of round trips; the queries' CPU time was 22% of the slots' time. The mean worker spent 22% computing, 16% in the kernel, 11% sending and merging, 3% stolen,
2% waiting within chunks and 45% without chunks. Start-up was 34% of the trials' slot time.

| The slowest of its kind | Time | Last chunk ends: half, 90%, last | Up to the 90%, for all queries: computing, kernel, sending, stolen, waiting | Cause of the last worker |
| --- | --- | --- | --- | --- |
| A trial | 5.6 | 0.35, 1.2, 5.3 | 40, 27, 27, 5, 2% | It got a further chunk 3.7 s late. |
| A whole data set: `medium` on 500 files, among the first arrivals | 33.3 | 2.1, 22.0, 33.0 | 39, 27, 24, 7, 3% | It waited 30 s for bytes from other nodes. |
| Of the burst | 16.1 | 11.6, 12.3, 15.6 | 35, 32, 18, 7, 7% | It ran other queries. |

**The tail of whole data sets has not improved.** The slowest query needed only 22 s of CPU time on 60 workers, but its workers waited 180 s for bytes, and it had the run's longest gap between views, 6.3 s. Its three
last workers were at the site with the most data, and all caches were still empty. In such periods, the daemons and interrupts take a quarter of every core. Reads between busy one-core workers are what stands in the way.

## 6a38a05d: 480 workers

This is the first run of the new design above 60 workers. The cluster was that of 94c0d2c, on other machines: 480 one-core workers, sub-masters of four cores and masters of eight. The full-size
data set had 16,000 files, 640 million events and 32 TB, and the small files had as many events. Options and client processes were the defaults, except that workers logged each call. py-spy sampled
the masters and two sub-masters throughout. **Every checked view and result was right.** Each figure is one run.

The bare loop ran on all 480 workers at once, after the queries, at 240 to 538 MB/s per core and 388 on average. A full-size limit is the query's bytes at the sum of those rates. For small files it is
the query's CPU time per slot, plus 0.1 s of round trips, or 1.3 s for a pipelined merge. The disks were hardly ever the limit: they delivered up to 2.7 GB/s, so their hosts had probably cached them.

| Query | Time | Limit; ratio | Last chunk ends: half, 90%, last | Up to the 90%: computing, kernel, disk, sending, stolen, waiting | Why the last were last | At 94c0d2c |
| --- | --- | --- | --- | --- | --- | --- |
| All bytes | **335** | 172; 1.95 | 278, 300, 334 | 75, 7, 0, 8, 2, 7% | Six workers that hold each other's replicas were slow together. | Not run |
| A quarter | **67.1** | 43.2; 1.55 | 56.7, 61.4, 66.1 | 71, 11, 0, 7, 3, 7% | The same | Unfinished at 200 |
| A quarter; 24 workers lose power at 18, the leader at 28, and a site is cut off from 42 to 62 | 88.2 | 49, for the slots that remained; 1.8 | 69.2, 76.7, 86.9 | From 31 on: 60, 9, 0, 6, 3, 22% | Probably files whose other replica was dead, which waited for the site | Unfinished at 170 |
| A skim of a fifth of the bytes, under the same faults | **Not complete**: all chunks at 165 | 40 | 135, 148, 165 | From 29 on: 30, 16, 0, 9, 8, 37% | The saturated leader; see below | Not run |
| Registration of 64 TB | 211 | About 80, the median worker's busy time | 151, 200, 210 | 25, 13, 1, 1, 2, 59% | Each site's batch waits for its slowest root. | About 490 |
| Three cached columns of small files | 1.19, 1.41, 1.43, 1.57; the first 2.12 | 0.29; 4.9 | 0.46, 0.73, 1.22 | 33, 8, 0, 6, 2, 52% | A dozen chunks waited for a neighbor's bytes. | 1.9 to 2.4; 7.9 |
| 22 MB from small files | 7.7, 7.8, 9.0 | 3.1; 2.5 | 4.1, 5.0, 5.4 | 36, 13, 0, 17, 7, 27% | The site with the most data | 11.2 to 15.5 |
| Combinatorics | 12.2, 14.6 | 2.9; 4.2 | 7.0, 8.8, 12.0 | 31, 17, 0, 7, 5, 41% | That site, then chunks of 4 to 5 s | 24 |

### What stands between each row and its limit

- **All bytes and a quarter: Python per branch and call.** The workers were all busy for the first 260 of 335 s. In `perf` samples of a typical worker, the interpreter had 33% and zstd 36%; on one
  with a third of the speed they had 54% and 11%. A contended host thus slows the interpreter far more than the bare loop, whose slowest worker had 62% of the average rate.
- **The tail is now 16% of the time.** The slowest worker ran 125 calls and the median one 575, so replicas do even out speeds. But the benchmark's replicas form 80 closed groups of six workers,
  and the last six were one group. The others could only have read from them, which costs a holder more of its core than processing does on these machines. The end came at 1.13 times twice the time at which
  a view had half of the events, or 1.19 times by the workers' own progress. For a quarter it came at 0.95, and with faults at 1.07.
- **Views are frequent, but their coverage is not.** They were at most 4.0 s apart, and 6.2 s at the leader's loss. Yet only an epoch, every 8 s, adds much: a sample adds one worker's chunks, 0.01%.
  The quarter showed 85% from 52 s to 66 s. `benchmarks.full_size` now also reports the longest wait for an average second's events.
- **The faults cost 21 s,** of which the missing slots and the repeated calls explain 8 s. The next leader led after 1.0 s and had loaded its records after 1.7 s. The workers lost about a second to that, and 2.6% of the calls were repeated.
- **The skim exposed passes over all parts.** From about 70 s on, the leader used a whole core, a third to two thirds of it on auditing 64,000 parts after every inventory and every repair. Some parts had both
  copies on dead workers, so the query stayed `running` at 100%, and `stop()` took 63 s. Its rows were therefore not checked. Even before the first fault it ran at a third of a scan's rate, with the workers' kernels at 26%.
  Each part is copied to another site, and this emulated network delays the first packets to a peer that has been silent for 30 s.
- **Registration has a barrier.** A site scans 16 files per root and waits for all 80 roots. One worker was busy for all 200 s, and the median one for 38% of them. Every replica must be read, so the slowest root
  remains the bound without the barrier.
- **A short scan is mostly its tail.** All but 0.3% of its 17,700 calls had started 0.55 s after the first. Idle workers then took chunks of 5 ms from busy neighbors, and waited 0.4 to 0.7 s for the first bytes over a new connection.
- **Uneven sites bound the other small queries.** In combinatorics, the site with the least data ran dry after 2 s and that with the most after 8 s, and only 3 to 5% of the bytes crossed a link.
- **22 MB take 1.9 to 2.4 s after the last chunk,** against 5 s before. The last site's round among 80 workers has 1.6 to 2.0 s of that, and the commit 0.5 to 0.9. Workers no longer write to their disks for it.

### Open traffic

270 queries from 45 default processes in 180 s, at the standard rate. All 266 that their owners did not cancel completed, with right answers. The queries' CPU time was 26% of the slots' time.

| Queries | Count | Median | p95 | Slowest | On 60 workers, at d38844b7 |
| --- | --- | --- | --- | --- | --- |
| Trials of up to 30 files | 150 | 0.73 | 2.9 | 5.6 | 0.44, 1.8, 3.8 |
| Scans of whole data sets | 33 | 3.8 | 16.0 | 23.6 | 1.3, 8.8, 10.6 |
| The burst of six `combinatorics` | 6 | 41.8 | | 45.5 | 14.7, slowest 16.1 |
| All that were not to be cancelled | 257 | 1.25 | 21.3 | 57.4 | 0.71, 10.6, 33.3 |

The mean worker spent 25% computing, 17% in the kernel, 12% sending and merging, 5% stolen, 5% waiting within chunks and 35% without chunks. The longest gap between views was 6.2 s.

- **The site with the most data is the bottleneck.** Its workers were 77% busy and the last site's 43%. Links do not grow with the cluster, so a smaller share of its work can move than with 60 workers. Slow scans had a first
  view after 1 s, and then waited behind other users' chunks there.
- **The slowest trials had 22 MB results.** Their chunks ended after 1 to 1.6 s, the last batch arrived at 3.4 to 4.8 s, and the commit and the client took a second each. Start-up was 40% of all trials' slot time.
- **The control plane is near its limit.** During the burst, the leader used 0.92 cores and the first site's sub-master 0.86. Planning was the largest part of both, with 14 to 16% of a core.

## 23df4cb7: twelve workers, beside 6a38a05d and Dask

All three ran on the same machines, one after the other. The bare loop ran at 349 to 500 MB/s per core between them. Every view and result was checked and right. Each figure is one run.

| Query | 6a38a05d | Time | Limit; ratio | Last chunk ends: half, 90%, last | Up to the 90%: computing, kernel, disk, sending, stolen, waiting | Disks delivered | Dask |
| --- | --- | --- | --- | --- | --- | --- | --- |
| All bytes | 261 | **179** | 161; 1.11 | 177.2, 177.9, 178.0 | 86, 8, 0, 4, 2, 0% | 738 of 817 GB | 390 |
| A quarter | 50.7 | 46.9, 47.5 | 41.6; 1.13 | 45.8, 46.5, 46.6 | 78, 14, 0, 5, 2, 1% | 167, 151 of 205 GB | 123, 124, 131 |
| A quarter, from disks of 150 MiB/s | | 81.5 | 65, for the bytes delivered; 1.25 | 79.9, 80.4, 80.7 | 48, 9, 37, 4, 1, 1% | 123 GB | |
| Registration | 79.7 | 63.7 | | | | | |

**The regression of 53a12d52 has gone.** It had two causes, whose gains were not measured separately here: Python per branch, and four extra calls per file that timed a chunk which was already divided by its bytes.
There is no tail. What remains above the bare loop is about the histogram that the loop does not fill, and the daemon's 4%. Slow disks are still idle for a fifth of the time.

Dask ran `benchmarks.full_size.dask_peer`: one task per file on either of its holders, outputs added in place in each worker and reduced once, and the allocator's and the garbage collector's tuning. Memory-mapped files with 40,000 and 5,000
events per call took 124 and 131 s, and plain reads with 20,000 took 123 s. Its workers were busy throughout, with the interpreter and zstd at 27% each and the kernel at 22%. **livehist is 2.2 and 2.6 times as fast, and misses the target of 3.**
Three times Dask's speed would be 130 and 41 s, which is no more than the bare loop needs. Only a faster decompressor could meet it.

## 9d954032: 480 workers again

These machines were faster, with the bare loop at 256 to 790 MB/s and 454 on average, but more contended: in traffic, the mean worker lost 8% of its time to other tenants, and sub-masters up to 55%.
**Differences from 6a38a05d in the small queries are therefore within the machines' differences.** Every checked view and result was right. Each figure is one run. The skim was not repeated.

| Query | Time | Limit; ratio | Last chunk ends: half, 90%, last | Up to the 90%: computing, kernel, disk, sending, stolen, waiting | Why the last were last | At 6a38a05d |
| --- | --- | --- | --- | --- | --- | --- |
| All bytes; 24 workers lose power at 50, the leader at 70, and a site is cut off | **236** | 147 without faults; 1.60 | 189, 216, 235 | From 71 on: 58, 9, 0, 5, 5, 22% | A group of replica holders with a slow member | 335 without faults; 1.95 |
| Registration of 64 TB | 304; 97% at 143 | | | | One very slow worker | 211 |
| Three cached columns | 1.16, 1.25, 1.32; the first 2.25 | 0.29; 4.3 | 0.39, 0.62, 1.01 | 39, 12, 0, 9, 4, 36% | Slow machines, and first reads from neighbors | 1.19 to 1.57 |
| 22 MB | 7.5, 8.2; 10.0 with two workers under profilers | 3.0; 2.6 | 3.7, 4.5, 5.7 | 37, 18, 0, 15, 9, 21% | The site with the most data | 7.7 to 9.0 |
| Combinatorics | 11.0, 15.0 | 2.8; 4.6 | 7.0, 8.0, 10.7 | 32, 17, 0, 9, 8, 34% | That site's chunks of 100,000 costly events | 12.2, 14.6 |

- **All bytes meet the brief under faults.** Views were at most 4.8 s apart, at the leader's loss. Sites now flush in turn, so from 8 s on almost every view added 0.7%, about every 1.3 s. The partition was set for 20 s,
  but the site ran no calls for only about 11 s. Only the dead workers' unsaved calls were repeated, 417 of 272,000.
- **Its tail is now what stands in the way.** All workers were busy for 165 s, at about 1.2 times the bare loop's time per byte, and the rest took 70 s. The end came at 1.17 times twice the time to half of the events, against a target of 1.15.
  Speeds differed by 3x, and each closed group of six workers must finish its own files, some with five members. No byte came from another node.
- **22 MB still take 1.9 to 2.5 s after the last chunk,** although they now stream by segment. The last site's round takes 1.3 to 2.2 s.

### One slow holder collapses open traffic

The arrivals were the same as at 6a38a05d. **Only 229 of 270 queries completed.** Owners cancelled a few, and the rest had not ended 40 s after the last arrival. Trials took 1.8 s in the median and 52 s at p95, and views were up to 95 s apart.

One worker at the site with the most data lost 35 to 40% of its time, and was several times slower than the others. It held the only replica of many files. From the first seconds on, its whole core went to sending
12 to 16 MB/s, 2.5 GB in all, and its own executors got 1 to 3% of it: they made 4 to 9 calls in 30 s, where its neighbors made 300. Of the calls that started over 40 s into their query, 1,932 read its files, and at most 339 those of any other worker.

- **Nothing limits or orders the reads from one source.** Workers waited 80,000 s for bytes, against 9,800 s at 6a38a05d. A trial of 16 files waited 107 s behind the reads of whole data sets.
- **Idle workers at all sites took its chunks,** though no other source existed. Each of them added to its load, and every query fetched the same files again.
- **Whether the commits in between made this worse is unknown.** The first cluster had no such machine at that site, and cfeec5f once collapsed in the same way.

The remedies to try are a limit on the readers of a slow source, reads ordered by the service that their query has had, and a cached copy on the first worker that fetches a file. [Slow holders](slow-holders.md) has the first attempt.

### Registration on storage that verifies its checksums

Sixty workers registered 20,000 sparse files of 2 GB from one XRootD server of four cores per site. Each file had the real metadata of 440 branches and a UUID of its own, no baskets, and a made-up checksum.

| Server | Time | Bottleneck |
| --- | --- | --- |
| A program prints each checksum, 16 at a time (23df4cb7) | 464 | Workers were 88% idle, between pauses of about 16 s. Probably the server's queue overflowed, and it told them to wait. |
| The same, 400 at a time | 94% at 138; stopped | The servers spent 68% in the kernel, probably on starting that program. |
| The checksums are stored with the files, and the servers do not read ahead (62487824) | **30.3**; the target is 60 | Workers were about two thirds busy, and received 20 MB/s each. |

A server that must compute or look up its checksums through a small queue would thus be slow with so many scanners at once.

## 62487824: 60 workers

Open traffic ran once, with the arrivals of d38844b7 and empty caches, on other machines. All 267 queries that were not cancelled completed, with right answers. Their CPU time was 26% of the slots' time, against 22% then.

| Queries | Median | p95 | Slowest | At d38844b7 |
| --- | --- | --- | --- | --- |
| Trials of up to 30 files | 0.61 | 2.5 | 4.3 | 0.44, 1.8, 3.8 |
| Scans of whole data sets | 1.1 | 3.4 | 6.0 | 1.3, 8.8, 10.6 |
| The burst of six `combinatorics` | 16.8 | | 21.4 | 14.7, slowest 16.1 |
| All that were not to be cancelled | 0.82 | 8.9 | 28.4 | 0.71, 10.6, 33.3 |

The scans' tail is much shorter, and views were at most 3.9 s apart. **Trials and the burst are slower,** and these machines explain at most about half of that for trials. The mean worker spent 25% computing, 17% in the kernel, 11% sending and merging,
3% stolen, 2% waiting within chunks and 42% without chunks. Start-up was 30% of the trials' slot time, and contention 22%.

The 22 MB query took 6.0, 4.8 and 4.7 s, of which 1.3 to 1.5 s followed the last chunk. Dask then took 14.1, 11.5 and 13.0 s on the same machines. That is 2.7 times as long, and the target is 5. A fifth of Dask's time is 2.6 s, which is
below the query's limit of 3.0 s.

## Questions that need separate machines, third round

6. On 60 workers with a0177ffa: does one slow sole holder still collapse open traffic, and what do a busy one-core worker's processes spend their time on? Does a skim
   complete under faults, with right rows and without redoing saved chunks? Which stage follows the last chunk of 22 MB? One machine has neither the tunnels' CPU cost nor
   cores for 60 workers and 45 clients, and twelve workers have too few readers per holder.
7. On 60 workers: do the changes that follow from the sixth question hold there?
8. On 480 workers: does the skim of 16,000 files complete under faults and traffic, and do the other rows meet their targets? The leader's load, the sites' imbalance and
   rounds of 80 workers do not show on fewer.

## a0177ffa: 60 workers

`benchmarks.deployment` set this cluster up in four minutes. The leader happened to be at the second site, 40 ms from the clients. The bare loop ran at 429 MB/s per core. **Every checked view, result and skim was right.**
Limits are counted as before, and the shares are those of the last run of each row.

| Query | Time | Limit; ratio | Last chunk ends: half, 90%, last | Up to the 90%: computing, kernel, disk, sending, stolen, waiting | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| A skim that reads a quarter and writes 2% of the events | 134 | 39; 3.4 | 90.4, 92.6, 93.2 | 46, 18, 0, 8, 3, 25% | No tail, but publication took 41 s. |
| The same; three workers lose power at 18, the leader at 28, and a site is cut off from 42 to 62 | 154 | 39; 3.9 | 97.5, 109.2, 110.1 | From 32 on: 40, 14, 0, 7, 2, 37% | The groups of the dead workers; publication took 43 s. |
| Three cached columns | 1.54, 1.00, 0.96 | 0.29; 3.3 | 0.24, 0.53, 0.73 | 60, 15, 0, 16, 1, 9% | The site with the most data |
| 22 MB | 6.5, 5.0, 4.9 | 3.0; 1.6 | 2.8, 3.2, 3.6 | 49, 14, 0, 16, 4, 17% | Slower machines. The round took 0.8 s more, the commit 0.2 and the client 0.1. |
| Combinatorics | 8.3, 5.2, 5.3 | 2.2; 2.4 | 3.3, 4.9, 5.0 | 46, 11, 0, 8, 3, 32% | That site, and chunks of 3 s |

**The skim completes under faults.** Its 1,676,000 rows were right in each source file. Of 10,005 calls, five were repeated and none had been saved, and no view lost coverage. Its executors were idle between runs for a
fifth of the time, probably while each part was copied to another site. During publication, which combined 8,000 parts into 125 files, the workers were mostly idle and the leader used a quarter of a core.

| Open traffic, 270 queries | Complete | Trials: median, p95 | Scans | Burst, median | Longest gap | Computing, kernel, sending, stolen, waiting |
| --- | --- | --- | --- | --- | --- | --- |
| Normal | All that were not cancelled | 0.61, 2.9 | 1.2, 3.3 | 17.3 | 4.5 | 25, 16, 11, 4, 44% |
| A real-time process takes 85% of the busiest sole holder's core | **169** | 1.14, **128** | Over half unfinished | Unfinished | 167 | 25, 30, 14, 4, 28% |

- **Most of a typical trial is round trips.** At the leader, its chunks had ended at 0.26 s and its commit at 0.38 s. The other 0.23 s precede the submission's arrival or follow the commit. The 0.44 s of d38844b7 may thus have had
  the leader at the clients' site, which was not recorded. The suspected busy spares do not show in `perf`, and page faults are 6% of a worker's busy time. A daemon uses 43% as much CPU time as its executors.
- **The trials' p95 is their 22 MB results,** which took 1.3 to 4.5 s.
- **The first mitigation of the slow holder removed the duplicates, but not the collapse.** Only 715 calls ran on its 59 unreplicated files, 688 of them distinct. But five different workers fetched the median file, so their caches
  hardly helped, and its daemon spent more on control messages than on reads. Profilers ran on it for 70 s, and another machine's kernel hung from 163 s on, so this run overstates the collapse.

## 4ffe3735 and c859f57d: 60 workers, beside a0177ffa

All runs used the same machines, once each, from empty state directories. The machines were faster than the last ones: the bare loop ran at 597 MB/s. The leader was 40 ms from the clients, except in the last row.
Every checked view, result and skim was right.

| Open traffic | Commit | Complete, of 270 | Trials: median, p95 | Scans | Burst, median | Mean | Longest gap | Computing, kernel, sending, stolen, waiting |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Normal | a0177ffa | 268 | 0.60, 2.4 | 1.2, 3.3 | 12.6 | 1.93 | 3.2 | 19, 15, 9, 4, 52% |
| | 4ffe3735 | 267 | 0.59, 1.9 | 1.6, 5.9 | 28.0 | **2.79** | 8.0 | 19, 13, 9, 5, 55% |
| | c859f57d | 268 | 0.54, 1.85 | 1.1, 3.4 | 15.8 | 1.83 | 5.0 | 20, 16, 9, 4, 51% |
| Slow sole holder | a0177ffa | **192** | 0.85, 19 | Over half unfinished | 150 | 44 | 121 | 19, 28, 9, 3, 42% |
| | 4ffe3735 | 267 | 0.64, 2.2 | 1.6, 33 | 15.9 | 4.2 | 25 | 20, 13, 9, 4, 55% |
| | c859f57d; another machine was lost after about 40 s | 203 | 0.49, 2.2 | | | | | |

Owners cancel two or three queries.

- **The slow holder no longer collapses 60 workers.** The queries that arrived in the first 17 s took up to 58 s, while its files were first copied. Three workers then ran 99% of their calls from their caches.
  At c859f57d, which also referred readers to each other, those first queries took up to 76 s, and the referral was removed.
- **The first version of that change made normal traffic 45% slower.** It took healthy workers for slow ones: the fastest machine of the second site ran 1,009 calls, and a neighbor 4,672. Only a run of the baseline on the same machines showed this.
- **A trial waits for round trips.** A process's first took 0.71 s and later ones 0.49 s, while the clients' machine was 8% busy. In a trace on 480 idle workers, `submit` returned after 157 ms, and two requests for a view took 90 ms each.

| Query, at 4ffe3735 | Time | At a0177ffa | Limit; ratio | Last chunk ends: half, 90%, last | Up to the 90%: computing, kernel, disk, sending, stolen, waiting | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| A quarter | 37.8 | | 28.0; 1.35 | 33.8, 36.5, 36.9 | 68, 17, 0, 5, 3, 6% | Slower machines, and those that took their files |
| The skim, under the same faults | 88.6 | | 28.0; 3.2 | 49.9, 58.4, 72.9 | Not usable: the new leader's figures do not add up | The site that was cut off; publication took 15 s. |
| 22 MB | 5.1, 3.7, 3.9 | 4.9, 3.9, 3.9 | 2.3; 1.6 | | | |
| Three cached columns | 0.84, 0.85, 0.73 | 0.94, 0.79, 0.76 | 0.25; 3.2 | | | |
| Combinatorics | 8.5, 5.0, 4.5 | 6.9, 4.7, 7.1 | 1.7; 2.8 | | | |

The skim repeated 46 of 10,046 calls, and none had been saved. Its timeline showed the workers 58% without chunks from 31 to 58 s, in which 42% of the events were processed. That share is probably too high, and its cause was not found.
Dask was not repeated, since a machine had been lost by then, and 22 MB had not changed. Capped disks and `--spread-replicas` were not run.

## c03f213a: 480 workers

The first query could start eleven minutes after the request for the machines. The bare loop ran at 305 to 906 MB/s and 610 on average, so these machines were a third faster than those of 9d954032. It read one file, and not on all
workers at once, so the limits may be too low. The leader was 40 ms from the clients. **Every checked view, result and skim was right.** Each figure is one run.

| Query | Time | Limit; ratio | Last chunk ends: half, 90%, last | Up to the 90%: computing, kernel, disk, sending, stolen, waiting | Why the last were last | Before |
| --- | --- | --- | --- | --- | --- | --- |
| All bytes; 24 workers lose power at 50, the leader at 70, and a site is cut off from 90 to 110 | **221** | 110 without faults; 2.0 | 163, 183, 221 | From 73 on: 59, 11, 0, 6, 3, 21% | One group of six replica holders, with a dead member and a slow one | 236; 1.6 |
| A quarter | 51.5 | 27.5; 1.87 | 41.7, 46.5, 50.9 | 61, 19, 0, 6, 4, 9% | Slower machines, and those that took their files | 67.1; 1.55 |
| The skim beside open traffic, with those faults at 18, 28 and 42 | **273** | 27.5 alone | 174, 183, 196 | From 31 on, with the traffic: 28, 24, 0, 11, 9, 28% | Other queries; publication took 76 s. | Not complete |
| Registration of 64 TB | 186; 90% at 62, 99% at 100 | | | | Not traced; the last 1% took 86 s. | 211, 304 |
| Three cached columns | 1.51, 1.37, 1.46; the first 2.08 | 0.29; 5.0 | 0.43, 0.66, 1.24 | 34, 15, 0, 10, 3, 39% | Workers of the full sites waited for their cores. | 1.16 to 1.32 |
| 22 MB | 7.1, 5.8, 6.1, 6.7 | 2.7; 2.4 | 3.9, 4.6, 5.5 | 32, 22, 0, 16, 8, 22% | The site with the most data | 7.5 to 9.0 |
| Combinatorics | 14.4, 11.6 | 2.1; 6.1 | 4.4, 6.6, 11.3 | 29, 16, 0, 7, 4, 43% | That site | 11.0, 15.0 |

| Open traffic | Complete | Trials: median, p95 | Scans | Burst, median | Longest gap | Computing, kernel, sending, stolen, waiting | The leader's cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Normal | 266 of 270; owners cancelled four | 0.81, 3.2 | 2.6, 12.0 | 37 | 10.7 | 22, 19, 10, 5, 43% | 0.72 |
| Slow sole holder | **167**; 38 ended `incomplete` | 1.0, 4.9 | Over half unfinished | Unfinished | 209 | 22, 30, 12, 6, 31% | 0.74 |
| Beside the skim and its faults: 120 s, replicated files only | 181 of 183; owners cancelled two | **5.3, 23** | 6.0, 22 | 48 | 30 | 33, 28, 13, 10, 16% | 0.8 |

The 24 workers were four neighbors at each site, chosen so that every replicated input file kept a replica.

### What stands between each row and its limit

- **The skim completes, with all 13,408,000 rows right.** No view lost coverage, and 384 of 80,385 calls were repeated. **Nine saved chunks ran again,** twice each, 48 s into the publication. All had been written by one dead worker, whose
  next neighbor, which gets its second copies, was dead too. That fits the documented exception for three lost copies, but the third copy's holder was not looked up. All bytes repeated 780 of 274,021 calls, and none had been saved.
- **Derived data stalls every query on 480 workers.** While the skim ran, its views and other users' trials stopped for 4 to 13 s about every 10 s, also before any fault. The leader took inventories of all workers about as often. Its
  threads held the interpreter's lock for under half of the time, and 6% of that went to TLS handshakes. This emulated network also delays the first packets to a silent peer by up to seconds, so the two causes are not separated.
- **Its parts were not combined.** 383 combinations failed, most because a sub-master did not answer `LocateRoots` within 5 s. The data set has 63,748 files instead of 1,000, and a query read it in 23 s.
- **A leader's loss stopped views for 15 s,** against 4.8 s at 9d954032, and for 40 s in the skim, where the partition followed. The next leader had its records and all sites after about 2 s. The cluster then held the skim's files. After they
  had been deleted, a leader's loss in a query of a quarter gave 6.1 s. So the takeover's inventory is the first suspect.
- **The slow holder still breaks traffic here.** Most trials now get through, but the holder became unreachable, and queries over its files ended `incomplete` from 138 s on. Up to 480 workers can connect to it, and the tunnel
  shares its remaining 15% of a core. Its own counters were not fetched.
- **All bytes: the closed groups.** The last 10% of the events took 67 s, and the end came at 1.21 times twice the time to half of them, against a target of 1.15. A quarter ended at 0.87. The layout is the one that the benchmark defines,
  but a storage system would connect each worker to many others: `--spread-replicas` gives it 67 partners instead of five. That layout is unmeasured.
- **22 MB reach the client 1.1 to 1.3 s after the last chunk,** against 1.9 to 2.5 s. The chunks now take the time: 1.3 to 1.5 s of CPU time per slot end after 4.6 to 5.9 s.
- **The site with the most data still bounds the small files' queries.** Only 2 to 3% of the bytes of traffic and combinatorics crossed a link, while two fifths of the workers' time was idle.

The three clusters took 458 core-hours: 49, 65 and 343.

## Questions that need separate machines, fourth round

9. Do the fixes for skims and for the slow holder remove the failures of c03f213a: the stalls beside a skim, its failed combinations, the failover's gap of 15 s, and the unreachable holder?
   Were all copies of each recomputed chunk on dead machines? These failures appeared on 480 workers and not on 60. A size in between could pass with or without the fixes, so it would need a
   second run with the old code, and cost as much. The cluster therefore has 480 workers, and runs only these cases.
10. What do all rows take on 480 workers with the final source, under the same load and faults as at c03f213a?

`benchmarks.full_size.copy_log` now records on every machine which derived files are on its disk, and when. `check-saved` joins that with the views and the execution logs, so it does not depend on the leader's own records.

## 56c02aa4: 480 workers, the fixes for skims and the slow holder

The first query ran nine minutes after the request for the machines, and the cluster took 280 core-hours. The bare loop ran at 681 MB/s per core, 12% faster than at c03f213a. Load and faults were the same as then, except that
the skim's faults came about 2 s later. **Every checked view, result and skim was right.** Each figure is one run.

| Case | c03f213a | 56c02aa4 |
| --- | --- | --- |
| Slow sole holder, empty caches: complete, of 270 | 167; 38 `incomplete` | **267**; owners cancelled three |
| Its trials, median and p95; mean of all; longest gap | 1.0, 4.9; 45; 209 | 0.57, 2.5; 7.3; 30 |
| The skim beside traffic and faults; its publication; its longest gap | 273; 76; 40 | **168**; 34; 7.7 |
| Its files; a query of them | 63,748; 23 | 1,000; 2.6 |
| Its saved chunks that ran again | 9 | **0** |
| Trials beside it, median and p95 | 5.3, 23 | 1.6, 5.5 |
| Gap at a leader's loss in all bytes, with the skim stored | 15 | 2.9 and 3.0, in a query that was stopped at 70% |
| A quarter; its limit | 51.5; 27.5 | 44.7; 24.5 |
| Registration | 186 | 113 |

- **The holder stayed in its site,** and only seven peers were ever seen connected to it, in samples 5 s apart. Queries that arrived in the first 80 s took up to 106 s, while its files were copied. Later ones took at most 9 s.
- **Every saved chunk kept a copy.** By the disks, 721 of 64,000 chunks had two holders when a view first showed them, and the others at least three. 29 were left with one.
  The nine chunks of c03f213a cannot be decided any more. Its leader logged one part without a reachable replica, and its second copies were on the writers' neighbors, which died with them.
- **The gap of 7.7 s is the new leader's first seconds under traffic.** It led 1.2 s after the last view, and then used a whole core for ten seconds: reports 16%, TLS handshakes 14%, planning 11%. Its commits took 0.4 s on average.
- **Combinatorics depends on the caches more than on the two changes that were tried.** It took 13.1 and 12.1 s at first. Each of the following series began with a restart that kept the caches: 2da7a559 15.5, 9.0, 8.3, 9.5; 7d9f70dd 12.3, 7.6, 8.6;
  and 56c02aa4 again 12.1, 5.8, 6.9. Without that last series, the changes would have looked like gains. Reading fell from 0.55 to 0.26 s per slot as more workers cached the fullest site's heavy files.
- **The emulated network did not delay first packets much.** 81 idle machines of one site connected to three workers of another each, in 38 to 113 ms at a round trip of 40 ms.
- **The breakdown after a failover was wrong, which explains the odd shares of earlier sections.** If a worker's first report to the new leader had no sample, all its time since its start was counted. The skim showed 52% without chunks
  and 24 TB read, while the traffic's own samples showed 7%. The shares of every earlier row with a leader's loss overstate the waiting. 69ee67a3 fixes it.

The final run was also to ask whether the closed groups cause the tail of all bytes, by repeating that query with `--spread-replicas`. It needs other workers killed, since the usual 24 would share 39 files there.

## 91d0504e: 480 workers, the final source

**These machines were the slowest of the last three clusters.** The bare loop ran at 268 to 828 MB/s and 514 on average, against 610 at c03f213a and 681 at 56c02aa4. Other tenants also took more of the servers' time.
Load, faults and the 24 lost workers were those of c03f213a. Limits are counted as before. **Every checked view, result and skim was right, and no saved chunk ran again.** Every run is listed.

| Query | Time | Limit; ratio | Last chunk ends: half, 90%, last | Up to the 90%: computing, kernel, disk, sending, stolen, waiting | Why the last were last | At c03f213a |
| --- | --- | --- | --- | --- | --- | --- |
| All bytes; 24 workers lose power at 50, the leader at 70, and a site is cut off from 90 to 110 | **318** | 130 without faults; 2.4 | 193, 234, 317 | From 71 on: 54, 11, 0, 6, 5, 23% | Slow machines in groups that had lost a member | 221; 2.0 |
| A quarter | 66.8 | 31.6; 2.1 | 48.3, 53.9, 64.0 | 64, 16, 0, 6, 5, 9% | Slower machines, and one that took their files | 51.5; 1.87 |
| The skim beside open traffic, with those faults at 17, 27 and 41 | **254** | 31.6 alone | 169, 185, 213 | From 28 on, with the traffic: 33, 24, 0, 12, 14, 17% | Other queries on their cores; publication took 41 s. | 273 |
| Registration of 64 TB | 196; 90% at 66, 99% at 118 | | | | Not traced | 186 |
| Three cached columns | 3.1, 2.2, 2.1; the first 6.4 | 0.31; 7 | 0.63, 1.18, 1.92 | 19, 11, 0, 7, 7, 56% | Contended cores. The first run waited 4 s for one slow holder. | 1.4 to 1.5; 2.1 |
| 22 MB | 8.6, 8.5, 8.2, 7.6 | 3.0; 2.7 | 4.0, 4.5, 5.6 | 36, 18, 0, 15, 9, 22% | The site with the most data | 5.8 to 7.1 |
| Combinatorics | 16.9, 13.0, 15.0 | 2.4; 6.2 | 5.3, 7.3, 14.7 | 30, 15, 0, 7, 9, 38% | Costly files of that site, repeated from a slow worker | 14.4, 11.6 |

The phases and shares are those of each row's last run.

| Open traffic | Complete; cancelled by owners | Trials: median, p95 | Scans | Burst, median | Mean | Longest gap | Computing, kernel, sending, stolen, waiting | The leader's cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Normal, empty caches | 265; 5 | 1.28, 7.1 | 5.0, 13.1 | 61 | 6.2 | 23 | 23, 16, 10, 7, 43% | 0.63 |
| Slow sole holder, empty caches | **247**; 9, and 14 were cut off unfinished | 1.98, 6.6 | 50, 159 | Unfinished | 30 | 146 | 23, 27, 12, 8, 29% | 0.80 |
| Slow sole holder, warm caches | 264; 6 | 1.01, 3.6 | 4.4, 26 | 54 | 6.5 | 12 | 22, 19, 10, 8, 42% | 0.64 |
| Beside the skim and its faults | 175; 8 | **9.1, 21** | 13.6, 37 | 61 | 16.0 | 30 | 35, 27, 13, 14, 12% | 0.9 while it led |

The run with warm caches was a mistake: the script deleted the wrong directory, which showed in the bytes written. The run with empty caches followed it.

### The machines or the source?

Most rows are slower than at c03f213a, so a3e04bf5, the source before this round of changes, then ran the single queries on the same machines. Both series followed a restart and a run of traffic with the slow holder.
The caches were warmer for a3e04bf5, since they had not been emptied before that traffic.

| Query | a3e04bf5 | 91d0504e |
| --- | --- | --- |
| 22 MB | 13.0, 9.6, 10.7 | 12.2, 9.9, 9.7 |
| Three cached columns | 1.7, 1.7, 2.0 | 3.9, 2.0, 3.3 |
| Combinatorics | 14.7, 9.2, 9.3 | 16.7, 13.1 |

The cluster was returned during the third run of combinatorics. The machines explain the 22 MB. **A regression of scans and combinatorics on contended machines is not excluded:** their edits were slower in both series of the final source.
The warmer caches may explain that, since combinatorics read for 0.7 to 0.9 s per slot with the old source and 1.6 to 1.9 s with the new, and that query varied by as much at 56c02aa4. The new treatment of starved workers is the other candidate.
On one quiet machine with twelve workers and 400 files, in three alternating runs, edits of the scan took 0.43 s (0.39 to 0.52) at a3e04bf5 and 0.43 s (0.35 to 0.49) at ea76bfc7.
Those of combinatorics took 4.6 s (4.1 to 5.8) and 5.1 s (4.2 to 5.6). That shows no general regression, but no worker was starved there.
Open traffic, the skim and all bytes had no such control, and `--spread-replicas` gave way to this one and remains unmeasured.

### What stands between each row and its limit

- **All bytes meet the brief under faults:** 318 s of 600, and views at most 4.1 s apart. The leader's loss gave 3.9 s, with the skim stored. Of 278,317 calls, 661 were repeated.
- **Its tail is a miss of 1.48, against a target of 1.15.** Half of the events were shown at 108 s, and 90% at 185 s. The 56 closed groups without a dead member ended at 190 s in the median, and the other 24 at 227 s. The last seven all had one.
  In the last two, a machine with 60% of the mean speed worked 30 and 80 s longer than any partner, presumably on the files that it had shared with the dead member. Only 0.9 GB were read from other nodes.
  A worker needs about 290 MB/s of these files, and a link between sites carries 125, so only neighbors at its own site could help, and sending costs the slow holder's core too.
- **A quarter has that tail without a dead member,** of 10 s. Before it, workers were 91% busy, and the query's CPU time was 1.24 times the bare loop's time.
- **The leader has no headroom beside the skim.** It needs 0.9 cores for that load, in one interpreter. At 56c02aa4, its machine lost 0.7 cores to other tenants while it used 2.2, and commits took 0.4 s. Here it lost 2.4 while it used 2.0.
  Its event loop was then 0.26 s late on average, commits took 2.0 s, and the skim's views were up to **19 s** apart, and over 5 s apart eleven times. Sites' reports took 22% of its samples, planning 13%, and TLS handshakes 7%, at 58 new connections per second.
  So the periodic stalls of c03f213a are gone, but a leader at half speed is as slow for users. Whether 3347be6a shortens the takeover could not be seen: that gap was 13 s.
- **The skim's files are safe.** All 13,408,000 rows were right, in 1,001 files. Of 80,478 calls, 463 were repeated. By the disks, 68 chunks had two holders when first shown and the others at least three, and each kept at least one.
- **Open traffic misses its targets.** The sub-master of the site with the most data lost 1.7 cores to other tenants while it used 0.8, and its event loop was 45 ms late on average. Twelve workers were called starved at times, with measured slowdowns of over 6.
- **The slow holder stays reachable, but still delays most whole-data queries on these machines.** No query ended `incomplete`, against 38 at c03f213a, and it never left its sub-master. 21 peers were seen connected to it, against seven at 56c02aa4.
  The other workers' kernels took 27% instead of 16%, as in the earlier collapses. Why the copies of its files did not take over as they did at 56c02aa4 was not traced.
- **22 MB reach the client 1.7 to 2.9 s after the last chunk,** against a target of 1.5 and 1.1 to 1.4 s at c03f213a. The last round took 1.1 to 2.0 s, and the commit 0.4 to 0.7 s.
- **Scans and combinatorics are bound by [the fullest site](fullest-site.md),** and by its slowest machines.

The two clusters took 739 core-hours: 280 and 459.
