# Whole analyses in compiled loops

A ttbar analysis needs four-vectors, corrections and variations, and each edit compiles again on every worker. numba
compiles library code that is written in Python at each first use, so these features emit IR directly, and leave their
rare cases (a new label, a full buffer, an error) to a call into Python. Figures are CPU times of single runs, on a
machine with a load of about 20.

| Change | Compilation of a small loop, s: before; after | ns per operation: before; after |
| --- | --- | --- |
| `FourVector` instead of the numba support of `vector` | 2.31; 0.04 | not measured |
| Direct fills of a growing `StrCategory` with 20 labels, instead of batches | 0.51; 0.16 | 343; 13 |
| `==` of strings in IR | 2.17; 0.14 | not measured |
| `qsort` on (rank, index) instead of numba's sort, 6 items | 4.33; 0.38 | 727; 261 |

The last two were surprises: they were 6.7 s of the ttbar example's 9.1 s, which became 2.3 s. numba's string equality
compiles `str`, and its sort is not stable. Other string methods, dicts and sorts by tuples still use numba's code.
Of the remaining time, LLVM takes about a quarter, and numba's own passes the rest.

A vector with only Cartesian coordinates would change `(jet * 1.03).eta` by rounding and pay for `sinh` and `asinh`. It
therefore has all eight coordinates, and LLVM drops the unused ones. Storing it in a list computes them all.

## Corrections

| Option | ns per call | Verdict |
| --- | --- | --- |
| Translate the JSON to tables and code | not built | A second implementation of eight node types, including the random generator. correctionlib also parses numbers without RapidJSON's full-precision flag, so Python's values may differ. |
| Call `evaluate` through Python | 488 | Kept for errors, labels that are not ASCII, and builds with another C++ ABI. |
| Call the C++ `evaluate` (chosen) | 54 | The library's own values, and no compilation per correction. |

The mangled symbol names the variant's types and the string ABI, so finding it verifies the argument layout. A guard
with a landing pad catches C++ exceptions. It is compiled once per process: 23 ms through numba's optimizer, 6 ms without.

## The Analysis Grand Challenge

docs/user/compiled.md has the figures of `benchmarks.agc_loop`. On zstd the loop misses 20 times coffea and 3 times
RDataFrame. In the profile of one chunk of 100,000 events, reading takes 134 of 182 ms, of which zstd alone takes 73,
and the loop takes 41. RDataFrame decompresses the same baskets. Building vectors only for events with two b tags, in
both engines, changed nothing measurable (1.19 and 1.23 s). Only the column cache avoids the decompression.

A second LZMA series gave 1.70, 0.72, 1.39 and 0.70 s for the compiled loop, against 11.1 to 13.0 s for coffea and
3.0 to 4.0 s for RDataFrame. [column-cache.md](column-cache.md) has the causes of such misses.
