# Merge processes

**Problem.** One process on the leader scheduled, decoded, merged, encoded and served every result. Fifteen watched queries of 20 MB kept it at 1.4 cores,
which is all that its GIL allowed. Their views were 7 s apart, and another user's small query waited 1.9 s after its last chunk. Two rounds of tuning within that process had missed the target.

"Quiet" is an otherwise idle 32-core virtual machine. It ran three masters, six sub-masters and the emulator of 40 ms, 1 Gbit/s links. Workers in
`benchmarks.concurrent_results` are simulated. "Shared" is four cores of a busy machine. Nothing here ran on separate machines. Every answer was checked.

## The design

| Option | Verdict |
| --- | --- |
| Merge servers with ports of their own | Not built. Operators would have to open more ports, and each server would need the term, the tokens and the blob store. The daemon moves bytes without the GIL, so it can stay in the path. |
| Stateless processes over shared buffers | Not built. Any process could take any call, but each commit would decode the total again, which is quadratic for columns and takes seconds for many dict entries. |
| **Processes that hold partials, which the daemon knows by handle** | Built. A call names a function and handles, so reuse could add its own operations without a new message. |
| Shared memory instead of sockets | Not built. A copy of 22 MB through a Unix socket takes 5 to 10 ms, beside 60 ms to sum and pack it. It would save about 2 s at 2 GB. |

A delivery now declares its coverage and a checksum. The receiver answers without decoding, so the keep-alive for slow decoders is gone, and a sub-master forwards a
single partial untouched. The leader keeps batches as they arrived until their draft is built. The death of a merge process therefore costs the leader no chunk, and no term.

At first, the end of the fork server ended its daemon. A fault run that kills all children of a daemon then stopped five nodes. A new program now replaces that
server, since a daemon with threads cannot fork. A process that ends while idle no longer counts toward the three losses that fail a query.

The metadata store already put concurrent commits into one transaction, so nothing was needed for that.

## Results

Quiet, one run each. The gaps are those between views with more coverage.

| 20 MB queries | Gaps: median, p95 | Small query's last chunk to its result, median | Leader's cores: all; its daemon |
| --- | --- | --- | --- |
| 15 watched whole, 0.1.0 | 7.2, 8.2 s | 1.87 s | 1.5; 1.4 |
| 15 watched whole | 3.4, 3.9 s | 0.12 s | 1.6; 0.45 |
| 60 with selected outputs, two writes per other master, on a contended host | 5.9, 8.9 s | 0.20 s | 3.8; 1.2 |
| 60 with selected outputs, three writes | 4.8, 5.1 s | 0.16 s | 4.0; 1.35 |

0.1.0 was not run with 60. The leader's processes held 2.6 GB with 15 queries and 7.0 GB with 60, against 0.5 GB and spill files before.

**The limit** for 60 is the leader's two links to the other masters. Each view needs one copy of 20 MB there, and they carry 250 MB/s together: a view every 4.8 s.
The leader wrote 243 MB/s. A disk that fsyncs only 180 MB/s would give 6.7 s.

Each step by itself:

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Merge processes, with the larger memory budget | 15 queries, shared cores: median gap; small query | 15.3 s; 3.7 s | 7.9 s; 1.15 s |
| All changes | Ten watched queries, one master, shared cores, three alternating runs: the daemon's CPU | 97, 107, 110% | 21, 21, 23% |
| | Their mean gap. Samples are 3.3 s apart. | 2.9, 4.2, 4.0 s | 3.4, 3.2, 3.2 s |
| A live blob goes only to a majority while the links are busy | Computed limit for 60 queries | 9.6 s | 4.8 s |
| Periodic epochs share 30 MB/s | Computed bytes into the leader from the epochs of 60 queries at six sites | Up to 900 MB/s | 30 MB/s |
| No sample while a query's commit is queued | Not timed apart | | |
| Threads for sums of two addends, and not only three | Summing and packing 22 MB | 60 ms | 35 ms, for 30% more CPU time |

Writing to a majority has a price. After a failover under such load, the new leader lacks half of the totals, and fetches them: 600 MB for 60 queries. That was not measured.

**Wrong guesses.**

- Each query got the least recently used process, and a lone 22 MB query became 0.2 s slower. A new page costs 0.56 ms per MB here, and 1.5 to 2.7 in huge pages.
  A query that ends now frees its process for the next, whose heap is mapped already.
- With a limit of 256 KiB for work in the daemon, a query with an 800 kB result took 89 ms instead of 82. With 1 MiB, eight alternating runs gave medians of 87 and 86 ms.
  A tiny result took 72 ms with and without the change, and a `LocalCluster` started in 5.0 (4.0 to 5.3) and 4.8 s (4.2 to 5.6), on shared cores.
- The first runs with 60 queries measured the scheduler: six workers take 16 jobs each, so some queries had no slot for 17 s, even with tiny results. The benchmark now has 48.

## The workers' disk writes

On 480 workers, a 22 MB query made each one write 107 MB. A log of the spool on one machine showed the mechanism. Such a worker holds 140 to 190 MB at its peak: its sum, a run's dense
partial of 32 MB, the packed shards and the received ones. A buffer could take only a quarter of what remained of the 256 MiB budget, so a run's partial spilled from 130 MB on, and
segments from 170 MB. Spill files have 32 MB or more, and are reused, so the kernel writes them back. Three of them explain the 107 MB, but here a worker wrote at most 34 MB, in
two of twelve queries; the larger figure was not reproduced.

The budget is now an eighth of a worker's memory, which its memory accounting had always left to partials: 512 MiB on those workers. Beyond 256 MiB it also needs a quarter of the machine's
memory to be available, because the daemons of a `LocalCluster` share it. No worker has spilled since, and a 2 GB result writes 1.9 GB per master and sub-master instead of 5.6 and 3.9, and nothing instead of 4.9 GB on the worker.

## After the last chunk: missed

| Quiet | 0.1.0 | Now | Target |
| --- | --- | --- | --- |
| 22 MB, 18 real workers, TLS; medians of three queries in three alternating runs | 0.95, 0.80, 0.80 s | 0.99, 0.82, 0.86 s | 1.5 s on 480 workers, where it was 5 s |
| 2 GB, dense, one worker and one master; a first and a second query | 24.3, 16.2 s | 14.0, 17.2 s | 6 s |

One trace of 22 MB, which took 1.0 s:

| Stage | Seconds | Bound by |
| --- | --- | --- |
| Workers to their sub-master, which sums and packs | 0.2 | CPU |
| Six batches to the leader, during their fsyncs | 0.25 | The link: 0.18 s and a round trip |
| Decode; sum and pack | 0.07; 0.08 | CPU |
| To the other masters, beside the client's download; their fsync | 0.23; 0.09 | The link; the disk |
| Transaction; the client's decoding | 0.05; 0.05 | A round trip; CPU |

**Streaming by segment was not built.** Perfect overlap of the middle stages would save about 0.45 s of this, and it does not address what was 3.3 s on 480 workers: the time until the last batch
arrives. It needs a partial whose header follows its segments, a leader that sums and replicates batches before it has accepted them, and blobs and views in parts. On 60 separate
workers, a trial with such a result now spends 0.8 to 1.0 s until the last batch, 0.4 to 0.6 s in its commit, and 0.85 to 1.05 s in a download over a new connection if it had watched only some outputs.

At 2 GB it would be the right design. The result is copied into new memory about eight times, one stage after the other, and a stage takes 1 to 3 s; one took 9 s. Leaving the view
[unrounded](view-differences.md#rounding) cut the time from the commit to the client from 4.5 to 1.8 s, but the stages before it became no faster, and less steady.
Eight threads for packing used 2.6 times the CPU for no gain, and neither did striping a transfer on one machine gain anything. Both were removed.

## The next limit

With the leader limited to eight cores, 60 queries had gaps of 5.1 and 4.9 s in the median, and 5.6 and 5.5 s at p95. It used 3.9 cores, and wrote 228 and 235 MB/s, which is 91 to 94% of its two links.
A third run, after the changes to the commit queue, had 5.1 and 6.0 s, and one gap of 14 s that was not explained.
One run with links of 2 Gbit/s, on a contended host, had a median of 4.4 s but a p95 of 11.5 s, with 11 GB at the leader and small queries of 1.9 s. The one disk of all nine nodes is the likely cause, but that was not established.

More than 60 queries need fewer bytes on the leader's links. A sub-master could send a sample to one other master too, which keeps it by checksum until the leader names it as a blob. With a new
total only in every third commit, those links would carry a third. A failover would then read twice as many blobs.
