# Fast paths for awkward

## Problem

On narrow files, array code ran at 0.9x tuned coffea, against a target of 2x. Reading was only 10 to 20% of queries 5 to
7, and both systems run the same awkward for the rest, so no reader could reach the target. The light and heavy analyses
of the main job had the same profile:

- A ufunc on lists passes through the general broadcasting code. That was two thirds of the light analysis.
- The kernels loop over each list, and list lengths are random. `combinations` took 105 ms of query 6's 470 to 590 ms
  per 500,000 events, and masks took 56 ms of query 7's 270 ms.
- Each use of a field such as `first.px` copies the 64-bit index before gathering: 71 ms of query 6.

## Options

| Option | Result |
| --- | --- |
| Larger chunks | 500,000 events instead of 100,000 gave 0 to 45% in noisy single runs, but coffea gains as much. The comparison tunes both. |
| Rewrite the examples in flat numpy | Rejected: coffea would run the same code, and users' own code would gain nothing. |
| An `ak.Array` subclass with faster methods | Not built: `ak.zip` and most other operations return the base class. |
| Record operations and fuse them with numba | Not built: compiling takes 0.3 s or more per edit, and errors would surface late. |
| Put fast paths in front of eleven private functions and kernels, in executors only | Chosen. awkward's version was pinned already. |

A fast path raises `UnsupportedInputError` for anything unusual or invalid, and awkward's own function then runs. The
arithmetic itself is still awkward's call of numpy, so the bits are the same. The index kernels write blocks of eight
items without testing a list's end; combinations are copied from a pattern per list length; masks and their reductions
are differences of one prefix sum.

## Each group's own gain

`python -m benchmarks.fast_awkward`: median CPU ms of 9 alternating runs per chunk, columns in memory, on a busy 32-core
AMD EPYC VM. Differences under 10% are noise. Each of the last six columns omits one group from "all".

| Analysis | none | all | ufuncs | gathers | combinations | cartesian | masks | reducers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| light, 40,000 events | 25.7 | 13.2 | **20.7** | 13.8 | 14.6 | 12.8 | 14.5 | 13.0 |
| typical | 36.1 | 30.7 | 31.9 | 27.4 | 29.0 | 28.7 | 27.4 | 27.4 |
| heavy | 82.9 | 42.3 | **61.0** | **55.2** | **59.1** | 44.4 | 42.6 | 41.6 |
| Q4, 100,000 events | 2.7 | 1.6 | 1.8 | 1.4 | 1.4 | 1.3 | 1.2 | **2.1** |
| Q5 | 27.4 | 17.4 | **21.9** | 18.5 | **21.1** | 17.2 | 17.0 | 17.7 |
| Q6 | 86.9 | 47.2 | **59.0** | **63.7** | **65.7** | 51.6 | 49.8 | 53.7 |
| Q7 | 49.1 | 21.1 | **26.3** | 21.9 | 19.6 | **28.3** | **32.5** | 22.3 |
| Q8 | 44.9 | 31.1 | 34.2 | 35.2 | 32.4 | 27.8 | 34.7 | 32.3 |

What remains of query 6 is zstd, gathers, numpy's arithmetic and its `sinh`, `sin` and `cos`, in about equal parts. The
numeric profile keeps numpy at AVX2 so that all machines agree, while the peers use AVX-512.

## Checks

tests/unit/test_fast_awkward.py compares each operation with unpatched awkward on 30 layouts and all their pairs.

awkward 2.16's own test suite was also run with the patches, and stopped at 97%: 12,595 tests passed. 248 others need
source files that were not present. Eight failed because `np.argmax` does not compile for an awkward array if a numba
function was loaded before awkward registered with numba. That was an existing fault of the executors, and is fixed.
