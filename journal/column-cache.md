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
deltas, and a hit on a counted list never decodes them. A run's byte ranges and type are hashed into its key, and its
checksums are compared with the entry's. A request can therefore come from an untrusted executor.

## Other codecs

One zstd chunk of 18 NanoAOD columns takes 8 ms to read and 88 to decompress. Transcoding it takes 132 ms, and decoding the result 12.

| Design | Result |
| --- | --- |
| Transcode on the first or the second read, as for LZMA | Not built: by those times, that read is at least 40% slower. |
| Executors ask the daemon before every local read | Not built: a round trip for each chunk of the fastest queries. |
| **The daemon transcodes a finished chunk's columns in the background** | A hit is 3.4x faster on zstd and 2.8x on zlib. A first read runs the same code as without a cache. |

An empty marker entry tells the daemon which local chunks are worth a request. The reader times both forms, so no rule names a
codec, except that LZMA is transcoded at once. A busy worker spends 3% of its time on this, since it would otherwise never fill
its cache. 58 zlib chunks on one shared core took 7.0, 8.5 and 7.2 s on a miss, against 6.6, 6.4 and 6.9 s without a cache.
Each run transcoded at most one chunk, about 0.2 s, which does not explain the second pair; the host's load was 30.

## The daemon

A hit of 10 MB took 5.7 to 7.8 ms of the event loop. With a thread that sends the reply it takes 3.0 to 3.7 ms, and one slot's
rate is unchanged. 16 slots that run a compiled loop of 60 ms per chunk would still use 85% of the loop. Scaling was not measurable: the
host gave a 16-slot worker 2 to 3 cores. `sendfile` is the next option. An executor's first chunk is slow because of
750 page faults on its new heap, which took 8 to 111 ms of system time, and less because of its 18 requests.

## Hashing

Reruns took 3.0, 5.0, 5.3 and then 0.9 s (16 LZMA files, four workers). We had blamed placement alone, but the second and third
missed nearly everywhere, also on the same workers: background hashing had added a revision and checksums to every key. Now the key omits
both, and an entry has the checksums of the blocks that it was made from.

A file on a server can be edited without a change of its stamp, and a new registration then got the old columns. Unhashed
non-local runs are therefore reused only within their job. A later job transfers them again, and takes the transcoded entry if
the checksums match. That loses the saved transfer until the file is hashed.

## Codec

| 1.2 MB of float32 with 10 mantissa bits | Bytes | Write, MB/s | Read, MB/s |
| --- | --- | --- | --- |
| **numcodecs' Blosc, bit shuffle, LZ4** | 553,000 | 1,500 | 2,300 to 2,700 |
| The same with byte shuffle | 762,000 | 800 | 3,100 |
| Bit shuffle, zstd 1: used where LZ4 is larger than the baskets | 552,000 | 330 | 1,000 |
| blosc2, bit shuffle, LZ4 | 559,000 | 2,200 | 3,300 |

blosc2 is faster, but its first import took 53 MB and 1.2 s, against 6 MB and 0.1 s. Three processes of each worker need the codec.

## Vectors

Reruns over `std::vector` branches kept decoding zlib. The 10-byte header of each entry misaligns the values, so the bit shuffle
failed, the fallback was plain zstd, and the result missed the required speedup of 2. Such runs now store item counts and items apart.

| 8 branches of `vector<float>`, 100,000 entries, 12.4 MB of zlib | Cached bytes | Hit | Miss |
| --- | --- | --- | --- |
| With headers: rejected | 12.9 MB | 32 ms | 53 ms |
| **Without headers** | 8.3 MB | 7 ms | 61 ms |

## Cold reads

In `benchmarks.read_matrix`, a remote file of 32 MB takes 45 to 60 ms to transfer, and an estimated 45 ms more to pass from the reader
through the daemon's cache to the executor. Prefetching 32 instead of 16 MiB, into 96 instead of 32 MiB per slot, made remote cells
about 20% faster, while the peer's varied by 10%. Not kept: it triples the daemon's cache, and left most of those cells over 20% slower than the peer.

The matrix had run without a disk cache, unlike a worker, so a large read evicted the next file's prefetched columns, which were
fetched twice. Letting reads of over half of the memory bypass it removed that. With the disk cache, it changed no cell beyond the
noise (three alternating runs on an idle machine), so it was not kept. In one query of 128 MB over HTTP, on a loaded machine, the reader process took 0.5
to 0.7 s of CPU time and the daemon 0.5 to 0.6 s, against about 0.8 s for the executor's own work. A read larger than the prefetch limit does not overlap with decoding.

In a warm process, livehist's Parquet reader takes as long as pyarrow alone. In a new executor, pyarrow has 60% of the profile;
reading and verifying blocks has 8%, opening files 6% and copying rows 7%.

For Parquet, converting numbers without `ak.from_arrow` took a file of 20 row groups from 0.14 to 0.08 s in a warm process, and avoiding
the import of `pyarrow.compute` saves each executor 70 ms.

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

Rendezvous hashing forgets balancing moves: 6 of 16 chunks missed in the first rerun above. A site now remembers each chunk's
last worker and the read time of a miss, and placement charges that time. With this and the stable keys, four reruns had no miss
(1.2 to 1.35 s at a higher load). One cache per host was not built: it helps only hosts with several workers.

Compiled loops still missed in 4 of 6 reruns. Each move was charged only for its own miss, and compilation became a cost factor
of a worker's first file. Misses now add to finish times, and compilation counts as start-up: 3 of 12 reruns missed. A worker
that compiles for longer than the others still looks stalled, which we suspect causes the rest.
