# The cost of weight variations per chunk

## Problem

An analysis fills the same coordinates with 50 to 100 weights, into a new histogram for each chunk. Four costs did not
follow the filled bins: binning once per weight (0.31 of a fill's 0.35 ms, if `axis.index` is a guide), zeroing the
storage (8 ms for 200 MB), adding every empty bin to the packet's sum, and, on a growing axis, moving every bin once per
new category (1 s for 20 MB, 5 s for 200 MB).

## Design

- `binning` computes each entry's bin once. A cache hit needs a `memcmp` against a private copy, so an array that the
  analysis changes in place is binned again. The copy is made only when a sampled key repeats.
- `SparseStorage` sits in a histogram's `_hist` slot, with one compact row per combination of scalar coordinates. A
  property of that name builds the real storage for any code that asks. The accumulator does not ask: it adds the rows.
- Each bin gets the same additions in the same order as in boost-histogram. Whatever is unusual or invalid goes to the
  library, so errors are its own. Like `jit`, this assumes a build without fused multiply-add, as the x86-64 wheels are.

Recording fills and replaying them was rejected unbuilt: it copies every weight, and its memory follows the events.

## Adding scattered bins exactly

Milliseconds per chunk in this kernel, for 100 rows of 40,000 events with the variation axis last. The machine was
about twice as fast in the last run, in which a dense addition took 1.8 ns per bin instead of 3.4 to 4.8.

| Kernel | 20 MB | 200 MB |
| --- | --- | --- |
| Gather a tile, reuse the dense addition, scatter | 10.0 | 47 |
| One scalar loop with prefetches | 9.1 | 33 |
| Four bins as one LLVM vector, with prefetches (chosen) | 3.1 | 16 |

The wrong guess was that memory bound the first kernel. The scalar loop took 12 ns per bin even in cache: two error-free
sums and their checks are 34 floating-point operations per bin, and numba does not vectorize indirect accesses.

## Each change's gain

| Change | Case that isolates it | Before, ms | After, ms |
| --- | --- | --- | --- |
| Reused bins | 50 histograms of 25,000 bins, dense | 22 to 25 | 20 to 22 |
| Sparse rows too | The same, in a slower run | 26 to 32 | 20 to 21 |
| Both, with the variation axis first | 22 MB; 200 MB of `benchmarks/uneven` | 40 to 46; 97 | 20 to 22; 32 |
| New categories as rows | 200 fills of 300 entries | 65 to 68 | 24 |
| `fill_variations` instead of `fill` | 20 MB | 20 | 15 |
| Scanning the edges of a `Variable` axis | 50 fills with different coordinates | 65 to 71 | 40 to 47 |

## Misses and costs

The targets for `fill_variations` were 10 ms for 20 MB and 15 ms for 200 MB. The best run gave 13 to 15 and 24 to 32 ms,
and a fully loaded machine 18 to 36 and 34 to 47. Adding 4 million weights takes 7 to 9 ms (0.9 ns each in cache, twice
that when the 32 MB of weights come from memory), and the exact addition the rest.

Fills that share nothing pay 30 to 90 µs of Python each: 1.2 to 1.4 times the stock time in a loop of nothing but such
fills. The first version was worse, at 1.5 for `Variable` axes, 2.2 for `Integer` axes and 2.6 for 1,000 small fills of
a large histogram. Kernels for those axes, and turning dense once small fills have cost as much as dense bins would,
fixed that. A binary search written without branches was no faster than the library's.

## A fault in boost-histogram 1.8.1

`Histogram(Regular(2, 0, 1, underflow=False), Integer(0, 2)).fill([-1, 0.2, 0.7], 1).sum()` is 0 instead of 2: a scalar
coordinate invalidates a whole block if the block's first entry has no bin on an earlier axis. Results must equal those
of the same code under plain hist, so such fills go to the library, and the manual warns of it.

## Arrays of strings

BTVNanoCommissioning spent 53% of its time in fills that pass `np.full(n, name)` as a category. boost-histogram converts and
looks up each item, and the array also kept the fill from the kernels above. One `memcmp` of the array against itself,
shifted by an item, now shows that it is constant, and the fill gets the string instead. An array of several strings, or
with non-ASCII or null characters, still goes to the library: converting it to category indexes was not built, since no
analysis of the corpus has one.

| CPU ms for a new histogram and one weighted fill; best of five | Stock | Patched | Patched, with a single string |
| --- | --- | --- | --- |
| 100,000 entries | 6.4 | 1.3 | 0.65 |
| 1,000 entries | 0.16 | 0.16 | 0.12 |

Fills are now 7 to 13% of that analysis.
