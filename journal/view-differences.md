# Sending only what is looked at

**Problem.** Every view was sent whole, so one watcher of a 300 MB column received gigabytes. Every job also sent 6 MB/s of samples to
the leader, and had them merged, replicated and fsynced, whether or not anyone watched.

## Views

| Option | Verdict |
| --- | --- |
| Fetch a view's outputs on use | Not built. A view that a program holds must stay readable after its cluster has closed, and the leader would have to keep old totals. |
| Send the exact delta blobs, and let the client add them | Not built. The client would need the exact total, the merging kernels and the selection logic, and a checkpoint has no delta. |
| Content-defined chunking of the encoded view | Not built. Fragments of a kilobyte, inserted anywhere, would leave no chunk unchanged. |
| The client sends the digests that it has | Not built. That is 160 kB in every poll of a 20,000-chunk column. |
| **The leader keeps the digests of recent views' pieces, and sends copy instructions** | Built. It knows nothing about output types, and a wrong base cannot pass, since the partial's own checksums cover the result. |

A 301 MB column from 400 chunks in 22 s, watched whole on a `LocalCluster` with four shared cores. Three alternating runs; each view's length was checked.

| | 0.1.0 | Now |
| --- | --- | --- |
| Views | 12, 17, 19 | 20, 13, 15 |
| Received by the watcher, MB | 1,489; 2,531; 2,818 | 296 in each |
| Written by the master, MB | 2,131; 2,676; 2,798 | 374; 428; 342 |

The last row is the gain of the [larger memory budget](merge-processes.md#the-workers-disk-writes), not of the differences. The merge process still
encodes and hashes each whole view, and the client still decodes it. Dense histograms gain nothing, since every segment changes. Those of a finished data set
are not sent again.

## Samples

A result of 256 kB or more is sampled only for 15 s after a request for a live view or for the query's info. `get_info()` counts, because scripts poll it
for progress. Smaller results are always sampled: that is cheap, and keeps the listings' progress current. Ten unwatched 20 MB queries had 2 commits in 20 s,
for 8% of a core and 2 MB/s of writes at the leader, against 59 to 62 commits, 21 to 23% and 60 MB/s when watched. A query that is only awaited with `result()`
also has no live commit ahead of its final one.

## Rounding

Rounding shrinks a dense view by about a tenth, at 500 to 750 MB/s. For 2 GB it took 4.3 of the 13 s after the last chunk.

- **Failed: more threads.** With four threads, 500 MB took 450 to 630 ms instead of 650 to 800, for 60% more CPU time. With eight, 2 GB took 5.5 s on a contended host. A
  segment's steps are too short for the hand-overs of the GIL.
- **Kept:** an array of 64 segments or more rounds a sample of four, and stays exact unless that saves a sixth. The same 500 MB take 125 to 160 ms. Segments
  with one term are never rounded.
