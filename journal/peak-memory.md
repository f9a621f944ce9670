# Peak memory of the typical query

**Problem.** With 16 slots, a 20 MB result took 2.5 GB. The target is a third of coffea's 6.3 to 6.8 GB. Returning freed
memory to the kernel was no option, since touching it again [costs 3 ms per MB](executor-start.md).

## Where it is

Proportional set size in MB at the peak, sampled as in `benchmarks.peers --sections memory`. The three versions
alternated three times, with other work on the machine's other cores. The middle one is a4d5e64 with float64 low terms.

| Processes | 360e978 | All but float32 | a4d5e64 | What remains |
| --- | --- | --- | --- | --- |
| 16 executors | 1,426, 1,421, 1,424 | 1,410, 1,413, 1,434 | 1,280, 1,276, 1,274 | Each: the user's histograms 20, their sum 30, copied pages of Python objects 11, columns and copied heap pages 10, its share of the template 7 |
| Worker | 496, 482, 530 | 262, 227, 222 | 211, 197, 195 | The total, three or four unmerged partials, one being encoded |
| Master | 181, 199, 215 | 168, 208, 161 | 146, 173, 144 | Two totals, an encoded batch, and the previous query's total and view |
| Sub-master | 123, 124, 124 | 110, 111, 110 | 100, 100, 98 | A partial as received, decoded and encoded again; the interpreter |
| Client | 103, 104, 103 | 102, 103, 114 | 111, 103, 104 | Libraries 55, two results 40 |
| Template | 31, 57, 55 | 32, 56, 66 | 64, 57, 57 | Mostly library files, so it falls while unrelated processes map them |
| Scanners' fork server | 49, 49, 49 | 49, 49, 52 | 51, 49, 49 | uproot and awkward |
| Launcher, WAN emulator | 41, 40, 41 | 40, 42, 49 | 48, 40, 41 | |
| **All** | 2,450, 2,476, 2,541 | 2,175, 2,210, 2,207 | 2,011, 1,995, 1,963 | |
| Seconds, not sampled | 1.24, 1.82, 1.36 | 1.53, 1.50, 1.35 | 1.19, 1.42, 1.54 | |
| Seconds, first run | 2.41, 2.72, 2.60 | 2.85, 2.46, 2.01 | 1.88, 2.25, 2.37 | |

## Changes

| Change | Own gain | Cost |
| --- | --- | --- |
| The low term is float32 until one element would be rounded, in additions and in decoding | 210 MB (table above) | None measured: adding takes 3.1 ms against 3.1 to 3.5. With a wide range of weights, each array is widened or decoded a second time. |
| An executor sends only while the worker has under 64 MiB unmerged | Worker: 416, 487, 346 MB to 177, 184, 192 | A buffer that becomes a job's total counts for 0.25 s. |
| Arrays are packed inside the final buffer | Allocated by one encoding: 61 to 47 MB. Sub-master: 124 to 110 MB | None: 17.7 ms against 17.4 to 18.5 at best |

A low term is a multiple of the smallest addend's ulp, and a few ulps of the high term at most. So 24 bits hold it while
the sum is less than about 2^22 times that addend. Encoded partials have the same bytes as before.

The limit follows the lifetime of the receive buffer, so the pool needs no signal from the state machine.

Seconds for the typical query on an idle machine, alternating:

| Commits | Benchmark | Before | After |
| --- | --- | --- | --- |
| f1c1429 to 359c889: float32 additions, packing in place | `benchmarks.main_job` | 2.03, 1.76, 1.77 | 1.90, 1.72, 1.70 |
| 6e45ae1 to 6aa69ae: float32 decoding, the limit | `benchmarks.main_job` | 2.10, 1.80, 1.94 | 1.74, 2.08, 1.93 |
| The same | `benchmarks.peers` | 1.61, 1.42, 1.65 | 1.36, 1.64, 1.63 |

## What failed

- **Wrong guess:** that one transfer at a time bounds the worker, because a merge (5 ms) is faster than a transfer (10 ms).
  Beside 16 busy executors a merge takes 10 to 25 ms and a transfer 5 to 11, so up to four merges of two partials ran at once.
- One merge at a time: the worker took 423, 336 and 346 MB without the limit, and 223, 214 and 208 with it, which is worse.
- Adding to the largest partial instead of the newest: 354, 357, 463 MB against 422, 376, 344. It stays, because it saves
  allocating a low term, but no gain was shown.
- A limit of two buffers, of whatever size: the worker took 154 and 168 MB, but the query 1.79 and 2.04 s, against 1.43
  and 1.57 with three.
- Encoding in two passes, the first of which computes the exact size: 24 MB allocated, but 27 ms instead of 17.
- One load function that branches on the term's type inside the loop: adding took 8 ms instead of 3. Each type has its own loop.
- Software prefetching in the addition: 3.3 ms against 3.7 in the quietest pair of runs. Removed.
- Filling the template's free allocator blocks before the fork, so that new objects copy no shared page: 1.4 MB per executor.

## What is left

Executors that sent every chunk to the worker, instead of summing a packet, would save 0.48 GB. But the worker's transfers
and merges already bound this query's time, at about 65 packets for 128 chunks.
