# Checked arithmetic in compiled loops

## Problem

A `livehist.jit` loop looks like Python, but had numba's arithmetic. `2 ** -event.x` gave 0, products wrapped around,
`int(nan)` gave an arbitrary integer, and a uint64 that met a signed integer became a float64. The query completed.

## Options

| Option | Result |
| --- | --- |
| Replace numba's implementations for the whole process | Not built: numba's hashes, and other libraries, rely on wraparound. |
| Rewrite each operator as a call of an overload | Not built: each overload is a compilation, and if-conversion refuses calls. |
| Read uint64 as int64, and raise from 2**63 | Not built: trigger masks use bit 63. |
| Proxies of numba's typing and target contexts, for the user's functions only | Chosen. One function gives both the type and the code of an operation, and each implicit cast is checked. |

Each integer operation is emitted in 128 bits and compared with its truncation, so one code path serves all widths and signs.
Floats keep IEEE results: inf and NaN are visible in an output, and awkward code gives the same.

## Cost

The ADL loops alone, on 100,000 events in memory, in ms: the best of 40 calls, in each of three alternating runs. The machine was
shared, with a load of about 18 on 32 cores, so only factors near 2 are significant.

| Version | Q4 | Q5 | Q6 | Q8 |
| --- | --- | --- | --- | --- |
| 2d79583 | 2.5, 0.8, 2.0 | 4.4, 2.4, 4.4 | 27, 14, 18 | 5.2, 6.1, 9.1 |
| Without the inline float32 functions (2adb4a7) | 1.1, 1.3, 3.1 | 5.1, 6.4, 8.4 | 22, 30, 23 | 8.5, 8.4, 8.6 |
| Second series: 2d79583 | 1.3, 1.8, 2.0 | 2.6, 3.8, 5.0 | 14, 27, 25 | 4.8, 10.6, 4.9 |
| Checks, and `sinh` from one `exp` | 2.0, 2.5, 2.5 | 3.6, 4.9, 4.8 | 24, 26, 25 | 10.0, 5.6, 9.0 |
| The same, with no check on counters | 0.9, 1.2, 1.0 | 3.8, 4.7, 5.7 | 18, 17, 19 | 7.8, 9.5, 10.2 |

Whole queries on a `LocalCluster` with one slot, on 300,000 cached events, in ms: the best of 25, in each of three alternating runs.

| Version | Q1 | Q2 | Q3 | Q4 | Q5 | Q6 | Q7 | Q8 | Sum |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2d79583 | 28, 31, 31 | 41, 46, 42 | 47, 64, 51 | 38, 48, 41 | 48, 53, 57 | 91, 105, 89 | 70, 99, 86 | 66, 87, 69 | 429, 533, 466 |
| With these changes and the new seeding | 31, 29, 28 | 45, 43, 43 | 52, 50, 51 | 49, 43, 45 | 59, 52, 50 | 134, 100, 99 | 99, 86, 77 | 84, 65, 61 | 553, 468, 454 |

## What failed

- **Wrong guess: deleting the inline float32 functions costs at most 4%.** The loops of Q5, Q6 and Q8 took up to twice as long
  with glibc's functions, and Q6's histograms changed. Ten lines that compute `sinh` and `cosh` from one float64 `exp` restored
  the former histograms and part of the time. The polynomials are in 2d79583.
- A check on `count += jet.pt > 40` doubled the time of Q4's loop, hence `counters.py`.
- Checking operators was not enough. A sweep of about 60 expressions over type pairs found conversions inside numba's containers
  (`event.event in (1, 2)`, `{1: a, 2: b}`, `max((a, b))`), a signed conversion in `math.hypot`, and `str(2.5)` giving
  `<object type:float64>`.
- Still numba's: `==` of two lists with different item types from 2**53, the dict key `-0.0`, a `range` whose bounds are 2**63 or more apart,
  and `math.gcd` with the result 2**63.
