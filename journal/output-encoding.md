# The size of an encoded partial

## Problem

In the final flush, 100 workers each send a delta to one sub-master, at 60 to 80 MB/s each and 500 MB/s in all. One
megabyte per delta costs 0.2 s of the query. The starting design estimated 24 MB.

## Options

The input is the typical case of `benchmarks/outputs.py`: 2.55 million numbers from 33 chunks with float64 weights, 84%
of bins filled, and 68% of low terms non-zero. The two bitmask sizes are computed from the arrays; those encoders were
not built.

| Encoding | Size | Encode | Decode |
| --- | --- | --- | --- |
| Two dense terms (`dense=True`) | 40.8 MB | 0.02 ms | 0.06 ms |
| Bitmask and non-zero values per term | 31.3 MB | | |
| The same, with normalized low terms as float32 (all were exact) | 24.3 MB | | |
| Byte shuffle in numpy and zstd level 1 | 17.2 MB | 104 ms | |
| Tags and significant bytes | 19.2 MB | about 8 ms less than the next | |
| **The same, with zstd on the tags (default)** | **17.0 MB** | 22 ms | 21 ms |
| The same, with zstd on everything (`compress=True`) | 17.0 MB | 55 ms | 20 ms |

A normalized low term is a multiple of the smallest addend's ulp and at most half an ulp of the high term. It therefore
needs no exponent, and is stored as a continuation of the high term's significand. Dropping trailing zero bytes then
covers empty bins, integer counts and float32 weights (12.9 MB) with one mechanism, so there is no separate sparse format.
The sign and the top exponent byte go into the tag, and 2.55 MB of tags compress to 0.33 MB. Here the 50 variations of a
bin have similar tags; unrelated neighbours compress less.

Magnitudes outside about 2^-62 to 2^65 take 16 bytes. A rounded histogram of only such values is twice its dense size.

## Each change by itself

- Splitting the packing kernel into a vectorized pass and a scalar pass: in three alternating runs, encoding went from
  23.9, 21.9 and 25.0 ms to 19.6, 18.5 and 25.4 ms. Decoding did not change measurably. The single loop is in e0664af.
- zstd with a 64-entry hash table for the tags, in the hope of skipping the match search: 8.5 ms and 328 kB, against
  7.5 ms and 337 kB at plain level 1. Removed.
- Decoding and merging ran at 29 to 49 deltas/s on one thread and 88 to 103 on four. 500 MB/s delivers 29 deltas/s, so a
  kernel that merges straight from the packed form was not built.
