# Exact sums and their layout

## Problem

A result must not depend on the merge order, and a 20 MB histogram is added once per 0.1 s chunk. The roofline is an
in-place `np.add`, 1.0 to 2.5 ms for 2.55 million numbers. A two-term add moves 5 arrays instead of 3, so its floor is
1.7 to 4.2 ms. All timings are from a 32-core EPYC VM that was running other jobs.

## Decisions

- **Two terms, more on demand.** Adding takes 2.1 to 7.8 ms, depending on the machine's load. The kernel allocates
  nothing: it stops at the first residual that two terms cannot hold, and resumes once the caller has a buffer.
- **Non-finite values stay in the high term,** with their error forced to zero. IEEE addition of infinities and NaN is
  already independent of order, so the separate array of the starting design was unnecessary.
- **Overflow goes to an integer carry array** in units of 2^1000. Passing an overflowing addend to the next term would be
  exact too, but n addends near the maximum would need n terms.
- **Integer arrays use the same two float terms,** so there is one kernel and one encoding, and int64 cannot wrap.
  Scalars are Python integers with a binary exponent.
- **Means are raw moments** from exact products. The conversion back starts from successive roundings of the exact sum,
  because the stored terms themselves depend on the merge order.
- **Growing categories are rows of one array.** boost-histogram's first axis varies fastest, so the categories of a
  leading axis are interleaved. The kernel gathers one tile of every row before the next tile: 9 to 10 ms per chunk,
  against 3 to 4 ms with a fixed axis in the same runs. Two layouts were rejected without measurement: one array per
  category reads each cache line four times, and one block per distinct list of categories grows with the chunk count.
- **Lists and columns are immutable segments,** sorted only for the user. Merging 2,000 partials took 26 ms, and 20,000
  took 199 ms.

## Wrong guesses

- The add time looked bimodal between processes, 3 or 7 ms. Tile length (512 or 128), 256-bit vectors and nine
  combinations of buffer alignment were tried. A tile of 128 seemed to fix it in two runs, then was slow in two of the
  next five. The same buffers at the same addresses later took 3.2 to 5.9 ms within one process, which points to other
  load on the machine. The tile stayed at 128, with no gain shown.
- The first test of `WeightedMean` compared with one sequential fill of samples near 1e8, and the squared deviations
  differed by up to 128%. The merge was right: it agrees to 1e-14 with rational arithmetic on the chunks' bins, which is
  now the test. The difference comes from rounding in boost-histogram's weighted fill.
- Reading a histogram through the buffer protocol, to avoid `view(flow=True)`, failed because that buffer is smaller than
  the storage with flow bins. `view` is still 28% of the profile of a small add (65 to 121 µs), nearly all of it numpy
  parsing the structured format.
