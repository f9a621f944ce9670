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

## Not built

- The first chunk of a packet is not prefetched, because an executor learns of a packet only when it starts.
- An executor's first chunk takes one call per column of awkward code, since nothing predicts them yet.
