# The column cache

## Problem

An analyst reruns an edited analysis over the same files. On LZMA files nearly all read time is decompression, and each rerun
also repeats every non-local read. A cache that is on by default must not be writable by user code, and must not slow a miss.

## Options

Times are from a shared AMD EPYC VM with a warm page cache. They vary by 30% with its load.

| Design | Result |
| --- | --- |
| Decoded columns in the executor's memory (commit f472470) | A hit takes 0.6 ms against 114 to 138, but edited code runs in new executors, so it never hits. |
| One file per decompressed frame, written by executors (commit 2d79583) | 70x on large baskets and 7x on small ones. A miss listed a directory and was up to 17x slower than no cache. Any analysis could forge entries. |
| Executors decode, and an idle process decodes again to fill the cache | Not built: a miss costs twice the CPU time, and a busy worker never fills its cache. |
| Executors receive descriptors of cache files | Not built: without Landlock, a descriptor can be reopened for writing through `/proc`. |
| `sendfile` from the cache to the executor | 1.4 ms per 10 MB against 4.0 for reading, hashing and sending. Not kept: the executor would have to verify entries and request them again. |
| **A reader process transcodes on a miss, and the daemon serves and stores the result** | Below. LZMA is decoded once. |

The unit is a run: the consecutive blocks of one stream that a chunk needs. A transcoded run keeps the baskets' own bytes, so one
format serves numbers, vectors, objects and RNTuple pages, and the reader needs no numba. Basket trailers are stored apart as
deltas, and a hit on a counted list never decodes them. A run carries its byte ranges, checksums and type, and all are hashed
into its key. A request can therefore come from an untrusted executor.

zlib is not transcoded. It decodes 7 times faster than LZMA, so the same cost of a miss would be about half of the read.

## Codec

| 1.2 MB of float32 with 10 mantissa bits | Bytes | Write, MB/s | Read, MB/s |
| --- | --- | --- | --- |
| **numcodecs' Blosc, bit shuffle, LZ4** | 553,000 | 1,500 | 2,300 to 2,700 |
| The same with byte shuffle | 762,000 | 800 | 3,100 |
| Bit shuffle, zstd 1: used where LZ4 is larger than the baskets | 552,000 | 330 | 1,000 |
| blosc2, bit shuffle, LZ4 | 559,000 | 2,200 | 3,300 |

blosc2 is faster, but its first import took 53 MB and 1.2 s, against 6 MB and 0.1 s. Three processes of each worker need the codec.

## Gain of each change

| Change | Before | After |
| --- | --- | --- |
| Readers keep their heap: each basket's LZMA dictionary was mapped anew | a miss 24% slower than no cache | 8% faster to 8% slower, in two sets of five runs |
| Padding to 8 items, without which Blosc silently skips its bit shuffle; and zstd where LZ4 is too large | 17 uneven files: 128% of the baskets | 98% |

On 18 NanoAOD columns, a hit was 52x and 36x faster than no cache in those two sets, and 32x and 19x on an executor's first
chunk, which requests each column separately. Of a hit's 16 ms, Blosc takes 8 and the transfer 4. On the uneven files, whose
columns often need zstd, a whole analysis takes 4.0 s without the cache, 4.45 s on a miss and 0.5 s on a hit.

## Affinity

Files on a worker's own disk return to that worker anyway. With shared storage, the hit rate falls with the number of workers unless
the scheduler repeats its choices. With the frame cache, four workers reran 64 LZMA files in 0.81 s without a preference, and in
0.41 s with one.
