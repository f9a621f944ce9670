# Reading a chunk from another worker

## Problem

Under shared load, reads from neighbouring one-core workers took 19% of slot time. Files have one chunk, so each chunk
needed two calls: one for the index and one for the baskets. If a prefetch was still waiting for the index, the executor
requested it again.

In a profile of 30 ms per chunk, the daemon had 4.5 ms of Python, 2.8 ms of the kernel and 0.6 ms of encryption, for 0.9 MB.
The cost is mostly per call, not per byte.

## Options

`python -m benchmarks.remote_read`: two one-core workers run Q5 over each other's files, with TLS on loopback and a warm
page cache. The table has the slot time of a remote chunk minus that of a local one, in ms, which includes serving the
neighbour. Median and range of alternating runs, on a loaded host.

| Variant | Runs | Packets of 1 chunk | Packets of 4 |
| --- | --- | --- | --- |
| Two calls per file | 7 | 9.5 (6.9 to 10.2) | 7.9 (5.7 to 9.6) |
| **One call:** the file service plans the predicted branches and returns them with the index | 7 | 7.5 (4.9 to 9.8) | 5.8 (4.6 to 6.3) |
| One call, and a send buffer of 1 MiB towards the executor; not kept | 4 | 9.0 (8.1 to 9.8) | 7.2 (5.9 to 8.7) |
| One call, and the payload received into the heap instead of a new mapping | 3 | 6.3 (4.9 to 8.7) | 5.0 (5.0 to 5.2) |

The request names branches, not stream IDs, so it also works when the files of a data set have different branches. For
that, `events/schema.py` no longer imports awkward.

## Prefetching in the daemon

An executor learns of a packet only when it starts, and edited code gets a new executor. So a packet's first chunk was never
prefetched, and a query's first chunk took one call per column. The daemon now does all non-local reads, through its
[column cache](column-cache.md). It prefetches queued chunks, with the branches of the query or of its user's last queries.

| Measurement, on a loaded host | Executors prefetch (commit 2d79583) | The daemon prefetches |
| --- | --- | --- |
| `benchmarks.remote_read`, no delay, cold cache: extra ms per remote chunk, packets of 1 and 4 | 9.4, 7.2 | 8.5, 8.4 |
| Uneven medium query on 6 workers, slot seconds of the first run | 3.1 to 3.3 | 3.4 to 3.8 |
| Its second run | 3.0 to 3.2 | 1.9 |
| Its third and fourth runs | 3.1 to 3.2 | 1.2 to 1.3 |

The uneven rows also include a new scheduler, which read 26 to 28% of the bytes from other sites in the first run and almost none
later. A cold remote chunk costs as much CPU time as before. No function has over 3% of the profile of the daemon's event loop: the time is
spread over planning, cache keys, TLS and the executor's socket.

## Against uproot and pyarrow

`python -m benchmarks.read_matrix`; docs/benchmarks.md has the table.

| Change | Gain |
| --- | --- |
| Parquet column chunks and the footer are in the index, so they are batched and prefetched | 2,000 row groups over HTTP at 40 ms take 1.3 times a local read |
| No numpy conversion by pyarrow, which imported pandas in each executor | 0.7 s per executor, under a profiler |
| 32 HTTP connections, gaps up to 128 KiB, parallel XRootD vector reads, pyarrow on the executor's heap | not measured separately |
| Four chunks ahead instead of three, and the first chunk of the next file | XRootD at 40 ms: 2.9 to 2.1 s for one row group, 1.9 to 1.6 s for 20 clusters |

livehist is still up to twice as slow where the peer needs few requests. In one warm process, a Parquet file of one row group costs both
0.15 s of CPU time. In a new executor, two thirds of the first chunk's time are page faults, and bytes from a URL cross two sockets.
With 2,000 row groups the warm cost is 0.66 s against 0.41 s; pyarrow calls back into Python for each column chunk.

## The matrix on an idle machine

The guess that the 12 slow cells came from a loaded host was wrong: an idle machine also gave 12. A timeline of the daemon's calls for
a TTree of one cluster showed the executor waiting for 0.43 of 0.78 s, for two reasons.

- The daemon advances its prefetch window at each request. The nine chunks that reuse a decoded basket made none, so a first query
  never prefetched its second file.
- The limit of 16 MiB per chunk admitted 14 of a file's 34 MB, although ten chunks share them.

Seconds of the first query in three alternating runs, at 7a48b7d and 3498a48. The changes were measured together; each row names a
cell that the other two changes do not affect.

| Change | Cell | Before | After |
| --- | --- | --- | --- |
| An empty request if no blocks are predicted; the limit counts only a chunk's own share of a block | TTree, 1 cluster, HTTP at 40 ms | 1.57, 1.21, 1.27 | 1.08, 1.02, 1.08 |
| Concurrent XRootD reads share one handle, instead of opening the URL again | TTree, 20 clusters, XRootD at 40 ms | 1.65, 1.52, 1.59 | 1.39, 1.37, 1.40 |
| pyarrow gets column chunks without a copy; layouts are not packed twice | Parquet, 20 row groups, path | 0.65, 0.54, 0.58 | 0.54, 0.50, 0.51, close to the noise |
| All | Geometric mean of the 39 ratios | 0.81, 0.75, 0.76 | 0.72, 0.71, 0.70 |

A first design sent the empty request whenever the predicted branches changed. It added a request to chunks that make one anyway,
and did not advance the window within a file.

Seven cells still miss:

| Cells | Profile |
| --- | --- |
| Local Parquet, 1.3 to 1.5x | In a warm process, `read_row_groups` takes 73 to 76%, and no longer than the peer's one call. With 20 row groups, copying the rows takes 10%, reading and checksums 3% and the analysis 9%. With 2,000, listing, reading and verifying blocks takes 13%. A new executor adds about 20 ms for importing pyarrow, and its page faults. |
| Few clusters on loopback, 1.3 to 1.4x | A block of 14 MB takes 25 to 45 ms to reach the executor through the reader process and the daemon. The first file's columns are unknown, so each is fetched and then decoded. What exceeds one request of 32 MiB is not prefetched. |

`iter_batches`, and one call per row group, were no faster than `read_row_groups`. With 2,000 row groups, a quarter of the executor's
time is pyarrow's `ZSTD_createDCtx`; with 20, a fifth is its conversion of repetition levels. A page decoder in numba would avoid
both, at an estimated 200 lines, and was not built. Sending XRootD's `stat` together with the read would save one of two round trips,
but could miss a modification during the read.

Background transcoding took most of the benchmark's duration, outside the measured time, so the benchmark now skips it.
`ReadService._transcode_chunk` plans a shared basket for each of its chunks, so a basket that gains too little is transcoded and
discarded once per chunk. That is not fixed.

## Not built

- A remote file's whole index is transferred, once per worker: 4.8 MB for 150,000 baskets.
- uproot reads the RNTuple fields that it deserializes one page at a time.
