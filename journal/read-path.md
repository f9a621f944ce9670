# One read path for scans

## Problem

A first read of large files reached 10 to 40% of the codec's own rate over XRootD, and one daemon saturated at 10 to 24 slots.
Every remote byte went from a reader process through the daemon's cache to the executor. For paths, a quarter of the time was in the
kernel, reads and computing overlapped only in part, and each basket cost several calls in Python.

Unless stated, figures are from a shared AMD EPYC VM at a load of 15 to 35 on 32 cores, where equal runs differ by 20%. Servers are on
loopback, and files are evicted first. "nano" has 1,499 branches in 4 kB baskets; "wide" has 409 in 35 kB baskets, 2 GB and 40,000 events.

## The limit

libzstd alone decodes nano at 260 MB/s of compressed bytes, wide at 310, and the full-size files at 920. liblzma 5.8 reaches 27 on nano. The kernel's copies from
the socket and into shared memory take about 0.5 ms per MB.

## Decoding

| Option | Result |
| --- | --- |
| Decode all predicted branches in one compiled call | Not built. A wrong prediction would cost whole decompressions, an error would lack its branch, and unpredicted branches would need a second path. |
| **One compiled call per branch, when the analysis asks for it** | All of nano from the page cache: 231 MB/s, with 74% of the time in the decompression loop. A branch of one cluster takes 76 µs against 92. 15 million floats in baskets of 100 take 0.5 s, against 0.7 for `TTree::Draw` and 2.5 times that before. |
| A pool of output buffers | Not needed: the executor's heap already keeps freed arrays in huge pages. |
| libzstd from `zstandard`; **from `numcodecs`** | 780; 923 MB/s on the full-size files |
| LZMA: whole frames; stopping before the trailer, with the system's liblzma 5.4 | 12.9; 15.7 MB/s |
| The same with liblzma 5.8, **through imagecodecs** | 25.3 MB/s. It adds 78 MB to an installation. cramjam, which uproot already requires, gave 12.7. Pillow's copy of liblzma is as fast, but is no interface. |

LZMA stops early only if a checksum from registration has verified the basket. It stays in Python, whose overhead is 5% of a basket's time.
The loops get the addresses of C functions as arguments, so numba can cache them. `argsort` inside a kernel was moved out, to shorten the first compilation.

## Paths

Two threads read batches of 16 MiB without the GIL, and the analysis starts on the first while the others arrive. A batch that no thread has
started is read by the executor itself. Kernel AIO was not tried: its contexts are limited per machine, and delay an exit.

Direct I/O starts once an executor has filled a quarter of its core's share of the memory. Using it for every uncached read would keep a data set of
moderate size out of the page cache for good. The probe for a cached range reads ahead a few pages, so at a fixed offset it would find its own pages in the next query.

| Full-size file, all branches, one core, chunks of 5,000 events | Seconds per file | In the kernel |
| --- | --- | --- |
| 0.1.0 | 6.7 | 1.45 |
| This design | 4.05 | 0.26 |
| The bare loop | 2.96 | |

These are single runs. The rest is the analysis's own sum and `ak.flatten` (20% of the main thread), and about 10% of Python per branch. With `pread` slowed to 150 MiB/s, a
quarter of the branches ran at 89% of that rate; probes reread 3%. Reading ahead into a worker's next run would be safe only with one slot, and was not built.

## URLs and other nodes

| Option | Result |
| --- | --- |
| A socket from each executor to a reader | Not built. The daemon would lose sight of stalls, and of the choice among a friend's replicas. |
| **The daemon relays requests of 16 MiB; the reader writes into a memory file that the executor maps** | The daemon's CPU time for 1.6 GB of nano falls from 5.1-5.7 s to 0.7-1.0 s, most of which it also spends idle. |
| Receiving straight into that memory | Not built. XRootD's bindings have no such call, so it needs the C++ ABI, and an attempt that has timed out could write after its region is reused. A reader takes 0.8 to 1.1 ms per MB, of which this might save half. |

Compressed MB per CPU second of all livehist processes, for a quarter of the bytes on one slot with default options. Three alternating runs over two to four hard links of one file:

| File and source | 0.1.0 | This design | Target |
| --- | --- | --- | --- |
| nano zstd, XRootD | 69, 75, 79 | 123, 131, 148 | 150 |
| nano LZMA, XRootD | 8.5, 8.8, 9.1 | 21.0, 22.5, 23.4 | 25 |
| wide, XRootD | 92, 96, 96 | 149, 176, 184 | 240 |
| nano as RNTuple, XRootD | fails | 159, 165, 178 | 200 |
| nano zstd, HTTP | 26, 27, 27 | 104, 108, 109 | within 25% of XRootD, which gave 108 to 139 on these two files |
| wide, HTTP | not run | 144, 147, 182 | the same; 166 to 196 |
| nano zstd, path | 103, 109, 111 | 141, 145, 157 | |
| nano zstd, another node, without its CPU time | 94, 95, 96 | 124, 132, 137 | |

The serving node's own time for 810 MB fell from 3.3 s to 2.0. Both versions gave the same sum of each call's last values on nano. On wide their calls differ, so those sums are not comparable.
**All four XRootD targets are missed.** The daemon has 4 to 8% of the CPU time.

One worker with 32 slots on an idle 32-core VM read 300 uncompressed files of 4.8 MB from XRootD at 1,009 to 1,072 MB/s, against 155 to 247, and 1,200 files at 1,721 to 1,891, against 262 to 307
(three alternating runs, server on the same machine). The daemon took 0.6 to 1.1 ms per MB instead of 4.1 to 8.2. Its share of the CPU time was not measured there; with so little else to do per byte, it is probably far above 5%.

What went wrong on the way:

- **A new buffer after each run with unused reads.** A page of these VMs costs 2 to 4 ms per MB at its first use, so the buffer now stays if those reads end within 0.1 s.
- **Dropping prefetches at the end of a run.** Workers truncate runs, and the same executor then got the chunk again: wide transferred 1.22 times its bytes, and 1.09 to 1.15 once they were kept.
  Keeping them needs a barrier, since a run's report can overtake a read on the other socket, whose position would then name a chunk of the next run.
- **Joining ranges across gaps of 512 bytes; 4 KiB:** the reader takes 1.46; 1.11 ms per MB of nano, for 6% more bytes. The limit is 2 KiB.
- **A server that closes the connection at a request for several ranges** failed every read. Any error now leads to single ranges, unless the server has answered several before.
- A serving node read a 10 MB index for each request: 3.2 times the served bytes, and 1.4 with the index kept.

## The cost per branch and call

With calls of 128 MiB, all bytes took 1.70 times the bare loop on twelve real workers, after 1.27 with 256 MiB. One pinned core showed two causes.

**Python per branch.** The interpreter had 32% of the core, or 275 µs per branch and call, although the same code takes a fraction of that in a tight loop. Each branch moves about 1 MB through the
caches, and evicts the interpreter. On a contended host of the cluster, the interpreter had 54% and zstd 11%. A prototype compared two remedies, in µs per branch of four baskets (medians of six rounds):

| Design | Time |
| --- | --- |
| Decode and sum, without awkward | 320 |
| One compiled pass over 50 branches, then their analysis | 433 |
| **One compiled call per branch, planned in one pass for all** | 424 |
| Decompress into a reused buffer, then swap into the column; the same with non-temporal stores; in place | 390; 403; 372, in another series without awkward |

A pass over many branches gains nothing, and would decode wrongly predicted ones. So `aligned_streams` locates all blocks without an object per branch, and one call verifies, decompresses and swaps a branch.
That lowered the interpreter's share to 24%. The rest was mostly `ak.flatten` and `to_numpy`; with fast paths for those, and the executor's held sums, it is 15%. The call size stays.
My first prototype wrongly blamed cold output memory: it had lost its allocator's settings, and faulted in every page.

**A second rule timed what the first would divide.** A chunk that was expected to take 4 s was timed in four extra calls of 400 branches each, and then divided by its bytes anyway. A file takes about 4 s
on the development machine and 6 to 8 s on the cluster's, so local runs rarely showed it. Chunks of a data set that its bytes divide are no longer timed.

## Reading ahead into the next run

A disk was idle during each run's last batch, its report and the next probe. A one-slot worker now names its next chunk, and the executor reads that chunk's probe and first subchunk. With `pread` slowed to 150 MiB/s,
a quarter of 8 files ran at 91% of that rate and of 16 at 96%, start-up included (one run each). With several slots, another one may take the chunk, and they keep the disk busy anyway. `posix_fadvise` would serve any slot, but gives up direct I/O.

## Other nodes

| CPU ms per MB, quiet machine, three alternating runs of `benchmarks.scan_rates` | Serving node | Receiving daemon | MB/s of one slot |
| --- | --- | --- | --- |
| A buffer per range, joined; decrypted to the heap and written to the executor's buffer | 1.59 to 1.63 | 1.25 to 1.64 | 300 to 336 |
| **One buffer, or direct I/O; decrypted into the mapped buffer; read-ahead into the next run** | 1.10 to 1.13 | 1.02 to 1.07 | 458 to 462 |

What remains is the kernel's copies and AES-GCM, in threads without the GIL. Moving those to reader processes would cost the same CPU time, and give them the node's key, so they stay in the daemon.

In open traffic, workers had waited up to 30 s for "bytes from busy neighbors". The code shows a cause that has nothing to do with the neighbor. A run whose read is late gets suspended. Its stopped executor cannot take a reply that
exceeds the socket's buffer, so the read still counted as unanswered, and a stalled job gets only slots that no other wants. The wait now ends when the bytes have arrived. A unit test covers that; the 30 s were not reproduced on one machine.

On 480 workers, one slow machine with the only replicas of 55 files then served a queue of up to 107 s, in which a trial's read waited behind those of all scans. Waiting reads now take turns by job. That is tested only as a unit, and does not
order the transfers that have begun. Serving the least served job first could starve an old scan beyond its 20 s timeout.

## What stands in the way

Compressed MB per CPU second of all livehist processes, for a quarter of the bytes of three to eight hard links on one slot. Old and new ran side by side three times, at a load of 21 to 68 on 32 cores.

| File and source | Before the changes above | After | Target | The codec's share of the CPU time |
| --- | --- | --- | --- | --- |
| nano zstd, XRootD | 115, 118, 127 | 127, 132, 135 | 150 | about half |
| nano LZMA, XRootD | 21.0, 21.7, 22.5 | 22.2, 23.0, 23.4 | 25 | 80% |
| wide, XRootD | 167, 176, 193 | 169, 185, 194 | 240 | about half |
| nano as RNTuple, XRootD | 156, 172, 180 | 162, 171, 180 | 200 | 40% |
| nano zstd, HTTP | 116, 117, 124 | 128, 129, 130 | within 25% of XRootD | |

**All four XRootD targets are still missed, by 8 to 23%.** Under this load, zstd alone takes 2.9 to 3.2 ms per MB of wide, of the 4.2 that the target allows. The reader takes 1.2 to 1.8, and the daemon and the masters, mostly idle, 0.5 to 0.9.
Wide also transfers 1.10 times its bytes, for probes, a first call that is abandoned, and baskets that two calls share. Two further designs were built:

| Design | Gain | Decision |
| --- | --- | --- |
| XRootD's C++ `VectorRead`, called through ctypes into the mapped buffer (commit 70ebfd89) | The reader takes 0.60 instead of 1.05 ms per MB of wide, and 0.86 instead of 1.47 of nano: 8% of the total. A mapping that is kept, through `libXrdPosix`, took 0.3, but needs a second open per file. | Removed. It would meet no target, and the layout of `ChunkInfo` differs between 5.9 and 6.2; my first attempt sent wrong lengths. |
| LZMA in the compiled loop, with a kept decoder | 4 to 6% | Kept. liblzma alone reaches 26 to 28 MB/s here. |

At 32 slots from XRootD, the daemon takes 0.26 ms per MB of large files, and 0.55 of uncompressed files of 4.8 MB, where it has 10% of the CPU time. Its profile is flat there: each file needs two calls of a reader, each with a new socket.

## Slow disks again

On twelve workers, disks of 150 MiB/s were busy for 80% of a scan. That was not a first touch: 40% of the bytes came from the page cache, through the benchmark's hard links, and processing those takes the 16 s for
which the disks were idle. `benchmarks/slow_disk` had missed the compiled reads. With those throttled too, one slot scanned a quarter of ten files (one run each):

| Files on the throttled disk | Time | The disk was busy for |
| --- | --- | --- |
| All ten | 33.4 s | **96%** |
| Six, between four cached ones | 24.1 s | 80% |

To keep the disk busy during a cached file, an executor would have to hold 190 MB more of a later file, or have the kernel read it ahead and give up direct I/O. Neither was built.

## The daemon on small files

| Daemon's CPU ms per MB, and its share; 1,000 uncompressed files of 4.8 MB from XRootD, three slots, two alternating runs | |
| --- | --- |
| A new socket and a new thread for each call of a reader | 0.26, 0.27; 9.2, 9.3% |
| **Channels and their threads are kept** | 0.19, 0.20; 8.8, 8.7% |
| The same files from a path | 0.02, 0.03; 2.6, 3.1% |

The readers gain too (1.5 to 1.2), and the scan goes from 985 and 1,050 MB/s to 1,259 and 1,331, so the share hardly moves. With 32 slots on an idle machine, where the start of 64 processes is part of a scan of 7 s, nothing changed: 11.4 to 11.8% before, and 10.7 to 12.2% after. **It misses 5% on such files.** A file costs the daemon 0.9 ms: two calls of a reader
and three messages of the executor, of which waiting for and parsing frames is a third. Only a channel from the executor to the reader would remove that, for 6% of the CPU time of a query that computes nothing.

Copying XRootD's bytes into a mapping that the reader keeps, instead of `pwrite`, lowered its cost from 1.03 and 1.06 ms per MB to 0.85 and 0.92 with one slot, and from 1.30 to 1.24 with three, where every reader maps
every buffer. The scan's rate did not change, and no target would be met. It was not committed.

## Local Parquet again

In `perf`, an executor spends as long as the peer in zstd and in pyarrow's levels. With one row group, the difference is the kernel's zeroing of a new executor's pages (18% of its time, against 2% in the warm peer) and
the copy of the rows (5%). Only a page decoder of our own would avoid pyarrow's buffers for whole row groups. It was not built.
