# Evaluating corrections on arrays

**Problem.** WrCoffea, the slowest of the public analyses, spent about 40% of a chunk in correctionlib, and most of that in three jet corrections. correctionlib walks the tree of bins and then
the syntax tree of the formula once per element. Most CMS analyses call the same corrections.

| Option | Verdict |
| --- | --- |
| numpy's `log`, `exp` and `pow` | Not built: their last bits differ from the C library's, and a fast path must give the library's bits. |
| Compile each formula with numba | Not built: 0.3 s or more per formula and query. |
| Flat tables and one search kernel; formulas as numpy operations on blocks of 4,096, with the C library's functions | Chosen |

Nothing is parsed twice in different ways. The syntax tree comes from correctionlib, with a marker value for each parameter. Its JSON parser does not round 17 digits correctly, so the numbers
are read back from a correction that lists them. Every call also has the library evaluate 16 of its elements, and gives it the whole call if a bit differs, an element is out of range or a result is NaN.

Nanoseconds per jet, for 686,000 jets through `evaluate`, in two calls each on a loaded machine. All bits were equal.

| Correction | correctionlib | Now |
| --- | --- | --- |
| L2Relative | 386, 491 | 149, 170 |
| L1FastJet | 263, 303 | 103, 133 |
| PtResolution | 240, 248 | 114, 121 |
| ScaleFactor, which has no formula | 59, 68 | 56, 56; so such corrections are left to the library |

That saves about 0.4 of the 2.7 s of a chunk. A table takes 70 ns per byte of JSON to build, so it is built once a correction has had a quarter as many elements as it has bytes.
The search takes 40 ns, and a form without branches took 39 to 41; it was not kept. Transforms, random numbers and uniform or wrapping bins are left to the library.

**Tests.** tests/unit/executor/test_correction_arrays.py compares random trees, and the errors of invalid calls.
