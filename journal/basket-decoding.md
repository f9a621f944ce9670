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

## Files that ROOT wrote

The generator's baskets are large and end at chunk boundaries. ROOT 6.38 rewrote one narrow file with other settings, which
showed two gaps. Median ms of 3 to 7 runs that alternate on one core; ratios are medians of pairs, since single runs varied
by up to 2x.

| File | Change | Compiled Q5: before, after, gain | Every column |
| --- | --- | --- | --- |
| Clusters of 1,000 events, 30,000 baskets | Lists per column instead of objects per basket; one byte swap per column | 163, 126, 1.34 | 817, 520, 1.54 |
| A million events, default clusters of 347,000 | A basket that spans chunks of 100,000 is decompressed once | 209, 105, 2.1 | 699, 323, 1.7 |
| zlib, default clusters | The same | 114, 73, 1.5 | 429, 243, 1.8 |
| LZMA, default clusters | The same | 696, 585, 1.24 | 2,778, 2,296, 1.20 |
| `std::vector` | Sizes from the entries' headers, so the trailer is not needed | 83, 75, 1.14 | 446, 421, 1.14 |
| RNTuple | Byte planes joined in one pass | 41, 38, 1.08 | 217, 175, 1.14 |
| LZ4 | None | 53, 52 | 208, 190, 1.00 |

A spanning basket is reused only by consecutive chunks of one executor. The public files have one basket per branch and
15 to 50 µs per branch; every indexed branch of seven of them took up to 8% longer (best of 21). Opening a wide chunk and
building `events` takes 0.11 ms in a loop and 0.45 ms between other work, before and after.

## Checksums

A media error in a zstd or uncompressed basket gave wrong values. The index now has an XXH3 per block, as an optional last
field, so older indexes stay valid and the format version is unchanged. Verification costs 1 to 5% of a compiled query.
Registration reads a local file a second time: 31 to 46 ms instead of 23 to 31 per wide file, and 10 instead of 6 per narrow one.

## The cold read of narrow files

The recorded 193 MB/s came from a loaded host, not from the reader. On an idle VM, 04acd23 gives 361, 370 and 339 MB/s,
and the present code 363, 355 and 357 with checksums. In the page cache they give 367 to 402; libzstd alone would give 600.

| Local reads, relative to one sorted pass of `pread` | Every column, cold | Q5, cold |
| --- | --- | --- |
| `POSIX_FADV_WILLNEED` for each basket, then a read per column | 0.91 | 1.33 narrow, 1.22 wide |
| The same for the whole span, in steps of 1 MiB | 0.91 | |
| A read per column, without advice | 1.00 | |

So advice is given only if the ranges cover at most half of their span. Dense reads trigger the kernel's own readahead,
which is presumably cheaper for its larger pages. This virtual disk delivers 1.8 GB/s; a slower one was not available.

## Stopping inside a zstd block

libzstd decodes whole blocks of 128 KiB, so 14 to 40% of what it decodes for a list is the unused trailer. A prototype gave
`ZSTD_decompressDCtx` a short destination and ignored the error. It needs the zstandard wheel's cffi build, which is 15 to 28%
slower on flat columns. `Electron_pt` went from 1.63 to 1.27 ms, but `Muon_pt` from 4.28 to 4.76 ms, and for four of ten
`Jet_pt` baskets the decoder stopped before the end of the data. Not kept. A zstd decoder in numba was not attempted.

## Cold reads against 0b0f531

docs/benchmarks.md has the table. The benchmark now prefetches the next chunk as an executor does, and times all files together, so its
rates are not comparable with those above. The per-run medians of three narrow columns were 234, 315 and 317 MB/s, against 313, 252 and
298: the idle machine's own variation exceeds any difference.

In a profile of every column, libzstd takes about 70% of the unprofiled time, `pread` 5 to 7%, and checksums and byte swaps 4%. The rest is
Python per column, of which `find_block_ranges` is the largest part. Sorting a chunk's byte ranges from a dict instead of a set, and
unpacking them with `struct.iter_unpack`, takes 31 instead of 53 µs for 200 baskets; the effect on whole reads is within the noise.
