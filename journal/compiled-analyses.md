# Compiled analyses

Times are the best of 5 to 8 runs on one core of a shared 32-core AMD EPYC VM at a load average of 30 to 50, for one
file of 500,000 events whose columns are in memory. Separate runs differed by up to 1.5x; compare within a table only.

## Problem

Array code spends most of a combinatorial query on temporaries, and pays 9 to 16 ms of dispatch per chunk.

| ms | Q1 | Q2 | Q3 | Q4 | Q5 | Q6 | Q7 | Q8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Reading the columns | 2.2 | 10 | 19 | 13 | 21 | 44 | 49 | 34 |
| awkward | 1.3 | 5.2 | 4.5 | 8.2 | 45 | 271 | 137 | 106 |
| `livehist.jit` | 1.9 | 10 | 16 | 6.7 | 20 | 114 | 20 | 35 |
| Cost of a call with 10 events | 0.05 | 0.05 | 0.06 | 0.06 | 0.09 | 0.12 | 0.09 | 0.12 |

Loops lose on Q1 to Q3. They branch on each list's length and on each cut, where numpy runs over a flat array.

## Representation

Events, lists and records are numba types that hold a table address and one or two indexes, and own no memory.

| ms | Q4 | Q5 | Q6 | Q7 |
| --- | --- | --- | --- | --- |
| C++ (`g++ -O3 -march=x86-64-v3`, the kernels of benchmarks/engines/rdataframe.cxx on the same buffers) | 9.0 | 28 | 121 | 28 |
| `livehist.jit` | 8.5 | 31 | 156 | 28 |
| awkward's own numba support, on collections zipped by hand | | | | 29 |

We expected awkward's numba support to be slower in the loop, and on Q7 it is not. It was rejected because it
materializes every field of a record, needs the collections zipped by hand, and compiles again for each set of branches.

Q6 lost to C++ because it built a list per event. Reusing one list took it from 130 to 113 ms, and the example now does
that. A preallocated numpy array gave 97 ms but is much harder to read. Keeping the arithmetic in float32 gave 120 ms.

## Which columns to read

| Option | Result |
| --- | --- |
| The names that occur in the bytecode | Reads too much: `jet.eta` and `muon.pt` also select `Jet_pt` and `Muon_eta`. Kept as the argument's type, which makes that independent of unrelated branches. |
| Record the fields in a Python set during lowering | Not built: the set is lost when machine code comes from a disk cache. |
| Raise on an unread column, read it and call again | Not built: it would repeat side effects. |
| Each buffer load defines a weak symbol; the symbols of the linked module are the list | Chosen. It is exact, and survives inlining, `numba.njit` helpers and the disk cache. |

## Filling histograms

| Option | Q1 | Coverage |
| --- | --- | --- |
| Compute the bin in the loop (prototype: one regular axis) | 1.5 ms | Needs a copy of each axis's rounding and flow rules; no growth or user transforms |
| Buffer 16,384 rows, then call the histogram's `fill` | 3.3 ms | Every axis and storage, equal to hist by construction |

The buffer was chosen. It costs 2 to 4 ns more per fill, which is about a quarter of Q1 including its read, and under
5% of Q4 to Q8. Plain regular axes were later given direct binning; see the last section.

## Compiling once

numba freezes globals at the first call. Keeping one dispatcher per function would give stale constants in a notebook,
and results that depend on the schedule if an analysis sets a global per data set. So each call describes the code, its
helpers and their constants, and looks the machine code up by that description. The decorator then has no state, and a
function that is defined inside the analysis is compiled once too. Sharing between slots is that of every numba function
in an executor.

Compilation takes 0.1 s (Q1 to Q4) to 0.95 s (Q8). The first version of the call path cost 0.5 ms on in-memory arrays.
In its profile, `ak.to_numpy` had 11%, interning the numba types 10%, and describing the program 10%; the first is gone,
the second is cached, and the third skips library modules. These three were not timed separately. Unmodified events
also bypass awkward altogether, which gives the figures in the first table.

Executors first held the compilation lock while they loaded machine code, so 16 slots loaded one after another. Releasing
it took the first run of Q1 from 0.40 s (0.37 to 0.42) to 0.28 s (0.27 to 0.34); Q5 and Q6 did not change. Compiling a
sample loop in the template, to warm numba up, gained nothing measurable and was removed.

## Hyperbolic functions

glibc 2.36's `sinhf` was 22 to 24% of Q5 and Q6, reading included. It is now one float64 `exp`, whose rounded result
equalled numpy's float64 one on 20,000 values. The gain is smaller than the profile promised. In three alternating runs
over 128 wide files, Q5 went from 95, 100 and 92 ms to 87, 86 and 95 ms, and Q6 from 231, 244 and 221 ms to 206, 202 and
222 ms.

## Branches, fills and reference counts

Narrow files gave 1.96x the fastest peer. The target is 2x, and the aim was 2.5x, which needs a gain of 1.28.
**The gain is about 1.14 on one core and less on 16.** The examples and their results are unchanged.

These figures are from CPU family 26 with the numeric profile, for 500,000 events. The first table has the best of 7 to 24
runs, in ms.

| | Q1 | Q3 | Q4 | Q5 | Q6 | Q7 |
| --- | --- | --- | --- | --- | --- | --- |
| Roofline: only the libzstd calls | 2.1 | 16.4 | 10.8 | 17.8 | 39.3 | 41.9 |
| The loop on columns in memory, before | 2.1 | 16.6 | 8.2 | 12.5 | 82.3 | 19.7 |
| The same, after | 1.2 | 6.7 | 3.8 | 10.7 | 48.8 | 18.2 |
| Opening, reading and the loop, after | 5.0 | 28.2 | 18.3 | 33.1 | 96.7 | 66.9 |

The next table has the time of a whole query without one change, relative to the final code. It is the median ratio of 24
runs that alternate file by file on one core. Single runs varied by 2x with the host's load, and ratios within 0.03 of 1
are noise.

| Without | Q1 | Q2 | Q3 | Q4 | Q5 | Q6 | Q7 | Q8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| All changes, and the reader's (04acd23) | 1.20 | 1.22 | 1.32 | 1.12 | 1.05 | 1.30 | 1.01 | 1.03 |
| Direct fills, and so fills without a branch | 1.19 | 1.23 | 1.33 | 1.05 | 1.01 | 0.97 | 1.02 | 1.00 |
| If-conversion of fills and assignments | 1.01 | 1.01 | 1.27 | 1.03 | 1.00 | 1.10 | 1.01 | 1.00 |
| Masked vectorization and no unrolling of loops over a field | 1.01 | 1.08 | 1.06 | 1.10 | 0.99 | 0.98 | 0.99 | 1.00 |
| `append` without reference counting | 0.99 | 0.99 | 1.00 | 1.04 | 1.00 | 1.06 | 0.98 | 0.99 |
| That, and `clear` without reallocation | 0.98 | 1.00 | 1.00 | 1.00 | 1.00 | 1.20 | 0.98 | 1.01 |
| Inline `sin`, `cos`, `sinh`, `cosh` | 1.00 | 0.99 | 0.99 | 1.01 | 1.02 | 1.04 | 0.98 | 0.99 |
| The reader's new basket checksums (a cost) | 0.99 | 0.98 | 0.99 | 0.97 | 0.97 | 0.98 | 0.99 | 0.95 |

On 16 cores of an otherwise idle VM, through the cluster, in three alternating runs of `benchmarks.peers` (ms). The third
run of the new code was slow in every query.

| | Q1 | Q4 | Q5 | Q6 | Q7 |
| --- | --- | --- | --- | --- | --- |
| 04acd23 | 57, 57, 58 | 160, 151, 154 | 233, 227, 228 | 747, 703, 788 | 468, 386, 465 |
| df9dfb1 | 53, 56, 66 | 140, 139, 181 | 222, 211, 271 | 600, 666, 752 | 435, 399, 498 |

The four inline functions equal the former ones bit for bit for every float32 below 512 in magnitude. Above 120 they run
the former code. 1,059 random loops with nested conditions gave the interpreter's results.

If-conversion has a cost: a fill under a cut that almost never passes now takes about 2.5 ns per item. That is why a
converted body may have only one fill.

### What failed

- **Wrong guess: bounds checks.** Their instructions had few of Q6's samples, since they are always predicted. They stay.
- **Wrong guess: transcendental functions.** Inlining them first left Q6 unchanged. The two locked instructions around
  each `append` kept iterations from overlapping, and had 36% of the loop's samples.
- Marking branches `!unpredictable` gained nothing (0.98 to 1.02). LLVM kept the branch of Q6's `if distance < best`,
  which assigns four values, so the lowering converts it itself.
- `vectorize.width` made Q4 no faster, printed remarks for every loop with an early exit, and permits reordered sums.
- Forced inlining of helpers took Q5's loop from 11.2 to 10.5 ms, 2% of the query. It was dropped for the risk to the
  compile time of large analyses.
- Compile time did not change: Q5 takes 0.39 to 0.55 s and Q6 0.65 to 0.89 s, before and after. Under a profiler, LLVM's
  passes and code generation are a quarter of it and numba's Python the rest, so skipping helpers' machine code was not built.
- Q5 and Q7 still mispredict the lengths of their short lists. That and libzstd are 86 to 90% of their time.

## Bounds checks in users' own numba functions

**Problem.** An index out of range in a plain `numba.njit` function returned whatever was in memory.

| Option | Verdict |
| --- | --- |
| `NUMBA_BOUNDSCHECK=1` in executors | Not built: it also applies to libraries' and livehist's kernels, and overrides `boundscheck=False`. |
| `boundscheck=True` by default for the user's own code | Failed under `parallel=True`: an independent check showed that `prange` swallows the error and skips later iterations. |
| The same, with `parallel=False` | Chosen. An executor has one thread anyway. |

With checks, a loop over pairs took 0.86 to 0.89 of its unchecked time, and an element-wise product 0.87 to 1.07, in three
alternating runs each. No whole analysis was timed.
