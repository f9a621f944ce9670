# Large results as segments

## Problem

A daemon held a partial as received, as decoded, as a sum with whole-array residuals, and as encoded again: five to seven
copies. A 217 MB result made the kernel kill half of 60 workers, and results above 1 GiB were refused. From the sub-master on,
the log, the WAN transfer, replication and the client's download each waited for the step before.

## Design

| Option | Verdict |
| --- | --- |
| A dense total, with segments added as they arrive | Not built. A broken stream would need an undo, and the master would still copy its total for each commit. |
| Dense totals in mapped files | Not built. Writing through new 1 MB mappings took 2 ms per MB, against 0.27 with `write`. |
| **Immutable encoded segments as the resting form** | A copy, a shard and a second encoding share the segments. A payload is verified whole before it is merged. Any segment can be in a file. |

The output nodes did not change: `SegmentedArray` has the interface of `ExactArray`. While the heap budget allows, addends are
summed at once. Otherwise they are only listed, and summed in one pass when the array is encoded, or when they reach four times
its size. Packed addends are now [deferred in memory too](merge-tail.md). Summing spilled segments in pairs would unpack and pack the total once per addend.

The price is CPU time for results that fitted in memory before. Milliseconds on one core for four 20 MB partials from an
executor, best of two, 2d79583 against now:

| Result | Dense encoding | Decode and merge | Pack the sum |
| --- | --- | --- | --- |
| One histogram | 0; 11 | 18; 26 | 19; 20 |
| 50 histograms | 3; 15 | 26; 38 | 21; 22 |
| 5,000 categories in random order | 7; 11 | 35; 77 | 12; 16 |
| The same at 200 MB, spilled | 47; 89 | 631; 1,112 | 132; 410 |

A 3 kB partial takes 5 µs more to encode and 8 µs more to decode.

## Spilling

Spilled buffers are mappings, so the transport and the blob store still see `memoryview`s, and the kernel decides when to use
the disk. Each consumer unmaps the pages that it has used.

- **One file per buffer failed twice.** In a virtual machine, 100 MB of new page cache cost 270 to 380 ms, and rewriting old
  pages 14 to 40 ms. The leader needed 1 to 3 s to merge and pack 100 MB. Two descriptors per megabyte would also have
  exhausted a limit of 20,000. Files now have 32 MB of slots, and are kept for 15 s.
- **Unmapping only the used range** left up to 290 MB resident in a worker, since a fault also maps neighboring pages. Ranges
  are now rounded to 2 MB: 55 MB of residue became 0 in a local replay.
- A buffer first could take half of the remaining budget, and sub-masters peaked at 480 to 590 MB. With a quarter, and with
  reduce-scatter, they peaked at 260 to 410 MB. The two changes were not measured apart.

## Threads

**Wrong guess:** that kernels without the GIL scale per segment. A contended hand-over of the GIL costs over 0.1 ms here, and
most calls on a segment are no longer. Seconds for six packed 200 MB partials, with one thread and with four:

| Step | One | Four |
| --- | --- | --- |
| Verify | 0.39 to 0.43 | 0.69 to 0.74 |
| Round | 0.33 to 0.45 | 0.31 to 0.45 |
| Sum and pack, decoding each addend by itself | 0.93 to 1.38 | 0.92 to 0.93 |
| Sum and pack, decoding four addends per call | 1.32 to 1.71 | 0.67 to 1.12 |

The machine was shared, and one-thread times varied by a factor of 2. Only sums of three or more addends use several threads.
Keeping the GIL during an addition gained nothing. One kernel for a whole segment would scale, but it cannot call zstd for the tags.

## Overlapping the steps of saving

Streaming each segment through all hops was not built: a blob's name contains its checksum, and merging takes a fifth of the
time of a transfer. Instead a payload travels ahead of its message. The sub-master sends a batch during its fsync (gain: 0.03 s
at 20 MB, 0.15 s at 100 MB). A waiting client downloads a view during its replication, so it has a 22 MB result 0.1 s after
the commit.

A live commit that started just before the last batch arrived delayed the final one by 0.1 to 0.7 s, and by 1.2 to 2.7 s at
200 MB. Postponing it left all merging for the end (0.36 s for seven batches). Now the commit's draft takes each batch as it
arrives. Aborting a running replication was not tried, since the client's download would have to be aborted too.

Plain TCP between two masters of the test cluster carried 38 to 66 MB/s on one stream and 69 to 113 MB/s on four. A 20 MB total
crosses two such links, to the leader and to a follower, while the leader also serves the client.

## Results

60 one-core workers at six sites, three masters, a client that downloads every view. The first run is on fresh daemons. These
figures include reduce-scatter, faster fills and the new scheduler.

| Query | Seconds | Last chunk to client | Last batch at the leader to client | Longest gap between views |
| --- | --- | --- | --- | --- |
| 22 MB | 7.3, 5.2, 5.1, 5.0, 4.5 | 3.5, 1.7, 2.0, 2.0, 1.8 | 0.6 to 0.9 | 1.3 to 2.5 |
| 200 MB | 23.8, 15.8, 15.8 | 13.4, 9.4, 9.8 | 2.9 to 3.3 | 8.3, 4.8, 4.9 |

The goals for 22 MB, 1.5 s from the last chunk and 0.7 s from the sub-master, are missed: each of the two WAN transfers takes
0.3 to 0.5 s. Peak resident memory was 449 MB for the leader, 333 MB for a sub-master and 480 MB for a worker, of which
about 155 MB is that of an idle daemon. Spilled page cache is not included.

`benchmarks.uneven.large_result` with 2 GB, 30 files and six workers on one shared machine took 58 s and equalled `run_local`.
The master grew by 562 MB and other daemons by at most 234 MB. Another user's p95 went from 0.21 to 0.45 s.

## The last batches

The typical query of `benchmarks.main_job` first became about 0.3 s slower. Its six last batches arrived before a commit was
due, and were unpacked only there, in 0.18 to 0.30 s. Summing packed addends in one threaded pass showed no gain on an overloaded
machine. A trace of a `LocalCluster` with three masters then showed three waits:

| Wait | In that trace | Change |
| --- | --- | --- |
| Merging at the commit | 0.26 s for five batches | Waiting batches are added to each other on arrival, also while a commit is being saved. This replaced the growing draft, which packed its total again for each batch. |
| A first live commit ahead of the final one | 0.19 s | The wait for sealed last batches is limited to the duration of the previous commit, which was 0 for the first. It is now estimated from the size. |
| The credit for a last batch | 0.05 s | A last batch under 32 MB needs none. |

Together, in three alternating runs on an idle machine, the typical query went from 2.09, 2.29 and 2.21 s to 1.89, 1.95 and
1.94 s. The changes were not timed apart, or on real links.

**Wrong guess:** that low terms dominate the transfers. An exact sum of six batches had 21.9 MB, and its rounded view 19.2 MB.
Not tried: striping a view's download, opening bulk connections in advance, and replicating a final total during a live commit.
