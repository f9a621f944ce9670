# The main job against the baseline

`python -m benchmarks.main_job`, alternating with the tag `baseline` (2d474a2), three times each, on a 32-core AMD EPYC VM
that ran nothing else. Seconds, as the median and range.

| Commit | Registration | Light | Typical | Heavy | Sum of the queries |
| --- | --- | --- | --- | --- | --- |
| `baseline` | 3.44 (3.04 to 4.30) | 0.49 (0.42 to 0.52) | 2.15 (1.95 to 2.23) | 2.52 (2.37 to 2.58) | 5.23 (4.74 to 5.25) |
| c5467b5 | 1.31 (1.17 to 1.46) | 0.34 (0.33 to 0.36) | 1.95 (1.89 to 1.95) | 1.67 (1.61 to 2.25) | 3.95 (3.92 to 4.48) |
| `baseline`, on a busy host | 5.03 (4.45 to 5.27) | 0.55 (0.52 to 0.86) | 2.37 (2.34 to 2.78) | 3.04 (2.67 to 3.20) | 6.09 (5.56 to 6.68) |
| ed9d05e, on that host | 1.47 (1.08 to 1.74) | 0.41 (0.31 to 0.50) | 2.20 (1.85 to 2.26) | 1.59 (1.36 to 1.93) | 4.34 (3.52 to 4.54) |
| `baseline`, new data (`--seed 7`) | 3.27 (2.88 to 4.83) | 0.52 (0.51 to 0.55) | 2.08 (1.96 to 2.21) | 2.67 (2.43 to 2.82) | 5.18 (5.02 to 5.54) |
| 82b0d66, on those data | 1.25 (1.15 to 1.26) | 0.35 (0.35 to 0.36) | 1.83 (1.83 to 1.87) | 1.52 (1.49 to 1.52) | 3.70 (3.70 to 3.71) |
| `baseline`, new data (`--seed 11`) | 3.89 (3.53 to 4.12) | 0.53 (0.51 to 0.55) | 2.14 (2.06 to 2.23) | 2.62 (2.49 to 2.97) | 5.22 (5.14 to 5.76) |
| 899032c, with the same seed | 1.40 (1.22 to 1.74) | 0.33 (0.32 to 0.40) | 1.88 (1.64 to 2.04) | 1.65 (1.52 to 1.94) | 3.86 (3.47 to 4.38) |
| `baseline`, new data (`--seed 23`) | 3.61 (3.40 to 4.76) | 0.45 (0.43 to 0.55) | 1.97 (1.85 to 2.06) | 2.35 (2.12 to 2.57) | 4.87 (4.52 to 4.95) |
| 3b90b6d, with the same seed | 0.32 (0.32 to 0.41) | 0.33 (0.32 to 0.35) | 1.69 (1.62 to 1.75) | 1.27 (1.15 to 1.42) | 3.29 (3.09 to 3.52) |

Alternating with release 0.1.0 (04acd23), 899032c took 3.75 s (3.59 to 3.99) against 4.18 s (3.71 to 4.24), which is within the
noise: the work between them was on concurrent queries and on large clusters.

The changes' own gains are in awkward-fast-paths.md (light and heavy), executor-transfer.md (typical), basket-index.md
(registration) and packet-policies.md.

The typical query gained least. Filling its histograms is boost-histogram's time, and about 0.65 s pass after its last
chunk: the result is packed and unpacked four times, logged twice and sent over a 1 Gbit/s link.

## Profile at f8f7662

The target was 2.5 s. On 32 idle cores the sum was 3.51 s (3.41 to 3.82). Seconds of one run, from the queries' timelines:

| Query | Total | Slot time per worker | Of that, start-up | Grants, reports and idle slots | After the last chunk |
| --- | --- | --- | --- | --- | --- |
| Light | 0.34 | 0.21 | 0.03 | 0.11 | 0.02 |
| Typical | 1.58 | 0.74 | 0.03 | 0.17 | 0.67 |
| Heavy | 1.56 | 1.18 | 0.03 | 0.32 | 0.06 |

The slots alone take 2.1 s, and most of that is the analyses' own array operations: in the heavy one, ufuncs take 30% and gathers 22%, both
bound by memory. The typical analysis is flat: 50 fills, constructions and exact additions per chunk. After its last chunk,
22 MB per site are packed, sent over 1 Gbit/s, summed and committed.

The cheaper calls of worker-cost.md did not move the sum: 3.56 s (3.36 to 4.20) before and 3.56 s (3.55 to 3.63) after, in three
alternating runs. We had expected 15% from a profile of chunks that all had moments, but only 64 of the 180 do.

## Cost of the correctness fixes between 188a457 and 94c0d2c

| Case | 188a457 | 94c0d2c | Method |
| --- | --- | --- | --- |
| Main job, sum | 3.32 s (3.18 to 3.37) | 3.42 s (3.05 to 3.49) at 4041c17 | 3 alternating runs on 32 cores. Their ranges overlap. This job avoids the start in the last row. |
| Registration of 1.2 GB in the page cache, which is now hashed | 0.08 to 0.09 s | 0.40 to 0.54 s | On a loaded machine |
| A skim of 40 chunks of 3 MB at two sites, with its copy at the other site | 0.6 to 0.8 s | 1.5 to 1.8 s | On a loaded machine |
| A repeated PocketCoffea query of six small chunks, with the checks of its state | 2.4 s | 4 to 5 s | On a loaded machine |
| The first query of a client process on a worker, which starts an interpreter with its [hash secret](../docs/user/code-shipping.md#the-order-of-sets) | 0.25 to 0.39 s | 3.3 to 4.9 s | 6 alternating runs on a loaded machine. The first figure is the current code's with `PYTHONHASHSEED=0`, which avoids that start. |

That interpreter takes about 150 MB per user, client process and worker. With nine users, 60 workers did not fit on one machine; see
[the journal](client-hash-secret.md).

The third copy of each large blob doubles the leader's outgoing traffic for results. Its effect at scale is not measured.

## Published series up to cfeec5f

Seconds, from one client process on an idle machine.

| Series | Commit | Light | Typical | Heavy | Sum | Registration |
| --- | --- | --- | --- | --- | --- | --- |
| 3 runs each | Baseline, 2d474a2 | 0.46 | 1.99 | 2.32 | 5.07 (4.52 to 5.29) | 3.34 |
| | cfeec5f | 0.38 | 1.70 | 1.44 | 3.55 (3.09 to 3.69) | 0.29 |
| 3 runs each | Previous release, 0b0f531 | 0.38 | 1.96 | 1.34 | 3.79 (3.55 to 3.82) | 0.33 |
| | cfeec5f | 0.37 | 1.52 | 1.25 | 3.11 (3.09 to 3.17) | 0.28 |

The sum is 1.4x as fast as the baseline, and 1.2x as fast as the previous release. At aa02ef6, first runs added 0.7 to 0.8 s.

At 371d4881, with a process per analyst, the sum was 3.65 s (3.62 to 3.68) against 3.42 s (3.33 to 3.57) at 94c0d2c. The three analyses' own medians added up to 3.62 and 3.55 s.

No cause was found at b7eee29b. With one worker pinned to a core, 18 queries of each analysis used the same CPU time in both versions, within a spread of 25%, and the executors' `perf` samples differed by under 7% in either direction.
The whole job, once each on a loaded machine, took 3.12 s against 2.88, with about 10% more CPU time per slot; the time after the last chunk was the same. With the same benchmark code for both, the first runs took 5.4 s against 13.7,
because each new client process makes the workers of 94c0d2c start an interpreter. A difference of 7% needs a quiet machine to resolve, and remains open.

## The difference from 94c0d2c

With the same one-process benchmark on an idle machine, 94c0d2c took 3.79, 3.13 and 3.62 s, and a0177ffa 3.66, 3.47 and 3.83 s: the medians differ by 1%, and the runs by 20%. Slot times were equal. Two differences were real:

- The typical query took 0.25 to 0.35 s from its last batch to completion, against 0.14 to 0.26 s, and its workers' daemons used 2.3 CPU s against 1.2.
- Each new analyst process compiles and analyses the whole `benchmarks` package at its first submission, which takes 0.3 s and is now paid three times. The package has grown from 72 to 100 files, past the size that
  is sent along with a job, which costs another 0.06 s. Together that is about the 0.9 s which the first runs lost.

The slots alone still take 2.1 s. The interpreter has 41%, 45% and 24% of the light, typical and heavy analyses' CPU time.

| Option | Result |
| --- | --- |
| A ufunc on lists of numbers skips the general broadcasting | Kept: 12 to 20 µs per operation instead of 29 to 56, and a light chunk in 4.0 ms instead of 4.7. The heavy analysis's gain is within the noise. |
| 16-bit indexes for the gathers of combinations | Not kept: 3 to 6% of the heavy chunk alone, and within the noise in the job. |
| A gather and its arithmetic in blocks that fit the cache | Not kept: 2 to 3%. |
| Evaluating whole expressions lazily, in blocks | A prototype halved the time per triplet, from 20 to 10 ns, which would save about 0.2 s. Not built: errors would be raised at another line. |

## aa0a60f4 against 94c0d2c

Three alternating runs with `--seed 48` on an idle 32-core AMD EPYC VM. 0.1.0 (94c0d2c) uses one client process, and the current version (aa0a60f4) a new one per analysis. Seconds:

| Version | Light | Typical | Heavy | Sum | Sum of the first runs | Registration |
| --- | --- | --- | --- | --- | --- | --- |
| 0.1.0 | 0.48 | 1.99 | 1.78 | 4.31 (4.09 to 4.34) | 4.89 (4.70 to 5.32) | 0.34 |
| Current | 0.45 | 1.92 | 1.78 | 4.15 (3.95 to 4.23) | 5.53 (4.89 to 6.22) | 0.35 |

In order, the sums were 4.31, 4.09 and 4.34 s against 4.15, 3.95 and 4.23 s: 2 to 4% less in each pair, with overlapping ranges. 94c0d2c took 3.42 s in an earlier series on another VM
with other data, so only figures within one series are comparable. The target of 2.5 s is missed.

## 2d816374 against 94c0d2c and 2d474a2

docs/benchmarks.md has the medians. In order, the sums were 4.00, 3.64 and 3.61 s at 94c0d2c against 3.65, 3.32 and 3.76 s, and on another VM 5.27, 4.99 and 5.15 s at 2d474a2
against 3.81, 3.52 and 3.51 s. The [shorter start](query-latency.md#the-main-job) saves about 0.13 s, which is less than the runs' spread.
