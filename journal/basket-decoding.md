# Decoding baskets

All figures: one core of an AMD EPYC VM shared with other jobs (load average 10 to 15 on 32 hardware threads), glibc's
trim and mmap thresholds raised. Absolute times varied by up to 2x between runs, so variants were run alternately.

## Each technique's own gain

Open a file and read the 7 columns of the dimuon query, zstd, page cache warm. CPU ms: median (range) of 60 alternating
runs. Each row removes one technique from the final code.

| Variant | Narrow, 100,000 events | Wide, 40,000 events |
| --- | --- | --- |
| Roofline: only the libzstd calls | 6.10 (5.88-7.09) | 2.17 (1.99-2.35) |
| **Final** | 7.97 (7.71-9.46) | 3.22 (2.99-3.57) |
| `ndarray.byteswap` instead of a cast in place | 8.34 (7.99-9.54) | 3.35 (3.11-3.75) |
| Decompress whole frames, then copy | 11.02 (10.62-12.26) | 4.81 (4.48-5.07) |
| Offsets from each basket's trailer instead of the counter branch (with the first list kernel) | 20.10 (19.11-26.70) | 8.34 (7.92-8.90) |

For `MET_pt` alone the final code takes 0.98 and 0.44 ms, of which libzstd takes 0.71 and 0.27 ms.

Offsets from the counter are checked against the data size of every basket. If they disagree, the trailer is used.
Sharing one `Index` object between a collection's columns gains less than expected: `ak.zip` of five columns takes
0.36 ms instead of 0.47 ms.

## Libraries

One basket of 200 kB, best of 5, in microseconds.

| Codec | Chosen | Others |
| --- | --- | --- |
| zstd | zstandard 197 | cramjam 217 |
| zlib | libdeflate 637 | cramjam 1,272; zlib 1,390 |
| LZMA | lzma 9,411 | cramjam 9,520 |
| LZ4 | lz4 112 | cramjam 103, within the noise |

zstd is 26 to 57% of the compiled ADL queries, and the zstandard wheel lacks libzstd's assembly Huffman decoder, so other
builds were tried. None was faster: about 70% of that time executes sequences, not Huffman codes. Best ms of 15, for
500,000 events:

| Column | zstandard | Debian's libzstd | backports.zstd | imagecodecs | pyarrow |
| --- | --- | --- | --- | --- | --- |
| `MET_pt` | 2.90 | 2.99 | 3.12 | 3.15 | 3.14 |
| `Jet_pt`, whole frames | 12.45 | 12.42 | 13.24 | 13.21 | 13.25 |

## Other formats

The same 7 columns of 100,000 events, against uproot on an already open, memory-mapped file. Median CPU ms of 7 runs.
ROOT 6.38 wrote the `std::vector` and RNTuple files.

| File | livehist | uproot |
| --- | --- | --- |
| zstd | 5.4 | 10.9 |
| zlib | 15.2 | 27.3 |
| LZMA | 138 | 151 |
| LZ4 | 3.5 | 5.6 |
| `std::vector`, zstd | 21.5 | 67.9 |
| RNTuple, zstd | 7.0 | 25.1 |

- `std::vector`: the first kernel copied each list with a loop of its exact length and took 36, 43 and 38 ms. Copying 32
  bytes unconditionally into a padded buffer takes 18, 22 and 19 ms.
- RNTuple: joining byte planes with strided numpy assignments took 14.7, 17.7 and 14.6 ms. A numba kernel takes 7.5, 8.4
  and 9.8 ms.

## Every column from a cold disk

Compressed MB/s of wall time, three runs, after `POSIX_FADV_DONTNEED`. The VM's host may still have cached the blocks.
The target is 220.

| Files | Without prefetch | With prefetch |
| --- | --- | --- |
| 4 narrow | 186, 253, 365 | 242, 307, 302 |
| 1 wide, one cluster (one chunk, so prefetch does nothing) | 223, 225, 367 | 335, 228, 374 |
| 4 wide, clusters of 10,000 events | 143, 174, 190 | 167, 155, 192 |

Prefetch cuts the share of time spent in reads from 15-38% to 7-17%; its effect on the rate is within the noise. Small
baskets (19 kB on average) miss the target, because Python runs per basket.

## Not kept

Reading local baskets column by column, without planning one sorted request, made no difference for 7 columns (3.21
against 3.13 ms) and gained 7-14% only for all 1,000 columns in small baskets. That did not justify a second code path.

The remaining gap to the roofline is `pread`, opening the file and the Python per basket. Closing it needs libzstd called
from compiled code, and the zstandard package has no supported way to do that.
