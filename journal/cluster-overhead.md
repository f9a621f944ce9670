# The cluster against a bare loop

The target is 90% of a bare loop's throughput. At 360e978, runs of several seconds reached 86% with awkward code and 78%
with compiled code. The first sections describe that state. [The later ones](#accounting-for-the-whole-gap) removed about
half of the gap on the cheapest query; **90% over all five is not established.** [Short queries](short-queries.md) continues this
entry, and docs/benchmarks.md has the current figures.

## Short and long runs

The loop's Q1 over 1,600 files lasts 0.1 s, so it measured submit latency as much as throughput. **Wrong guess:** that
longer runs would close the gap. At 2edc53b, on 16 cores, medians of three alternating runs:

| Runs | Q1, awkward | Q1, compiled | Five queries, awkward | Five queries, compiled |
| --- | --- | --- | --- | --- |
| 1,600 files | 51% | 50% | 78% | 71% |
| 2 to 20 names for each file | 67% | 64% | 86% | 78% |

The cluster adds 0.10 s to 1,600 chunks of awkward Q1, and 0.97 s to 32,000. That is about 60 ms per query and 0.45 ms per
chunk and slot.

- The loop used to pickle its 1,600 file records for each process in each run, which flattered the cluster. Its processes
  now inherit them. Its Q1 took 0.12 to 0.13 s before and 0.105 s after (not alternating), so the ratios further down are
  too high.
- Registering the same names as several data sets was rejected. Chunks are ordered by a hash of the file name, so the
  cluster would read a file 20 times in a row, from the CPU's cache, and the loop would not.

## Where the time goes

Q1 over 800 files, 8 slots and all daemons on 8 cores, 188 ms per query. A chunk takes 1.3 ms.

| Part | Share of the cores' time | Details |
| --- | --- | --- |
| Executors | 71% | Of that: seeding the random generators 8%, exact sums 8%, readahead 5%, garbage collection 2% |
| Worker, sub-master and master | 9% | About 1.5 ms for each of 77 packets |
| Idle | 20% | About 20 ms before the first chunk and after the last; the rest between packets and in the tail |

An executor waits 2.5 ms between packets, although the next one is usually queued at its worker: 0.6 ms until the daemon
has the result, 1.2 ms in the daemon and 0.3 ms until the executor runs (medians). Code that runs once per chunk runs
with cold caches: seeding takes 19 µs in a loop and about 100 µs in place.

## Options

Executors' CPU time over (wall time × slots), two alternating runs of 15 queries each, on a busy machine:

| Option | Packets | Efficiency |
| --- | --- | --- |
| Unchanged | 79, 76 | 0.63, 0.65 |
| Start the next packet before sending the report | 77, 74 | 0.65, 0.67 |
| That, and `SCHED_BATCH` for executors | 76, 69 | 0.65, 0.67 |
| That, without `nice` | 75, 73 | 0.64, 0.66 |
| That, and no packet under 8 ms in the tail | 65, 59 | 0.69, 0.69 |
| That, the tail limit, a minimum of 50 ms and half of the remaining time | 42, 42 | 0.71, 0.71 |

Only fewer packets helped beyond the noise. Setting numpy's generator from a precomputed state was slower than seeding it
(24 against 13 µs).

`python -m benchmarks.peers --sections loop --rounds 1` at f873076 and its parent, on 16 cores, alternating:

| Packets | Q1, awkward (ms) | Awkward, of the loop | Compiled, of the loop |
| --- | --- | --- | --- |
| At least 20 ms | 230, 208, 192 | 77%, 81%, 76% | 73%, 76%, 76% |
| At least 50 ms, and 10 ms in the tail | 198, 218 | 76%, 92% | 80%, 71% |

The host was busy during the last run, so neither 92% nor 71% is reliable. A third run with longer packets passed its
time limit of 240 s, where the others took 195 and 238 s, and left no output. At 16 slots, no gain is shown.

## The limit of short runs

The loop takes 105 ms for the short Q1. Submission and the durable commit alone take about 20 ms, which caps it at 84% and
Q4 at 95%.

## Accounting for the whole gap

All further figures are for compiled analyses on 16 cores. The host's speed drifts by 20% within minutes, so the engines
stayed up side by side and took turns query by query. Equal versions then differ by up to 3%.

Q1 over 32,000 chunks, in ms per core, from the scheduler's statistics and the query's usage. Each column is the median
run of three, with its own runs of the loop.

| Part | 360e978 | 9b1a6e6 |
| --- | --- | --- |
| The loop | 1,925 (1,867 to 1,966) | 1,666 (1,512 to 1,687) |
| The cluster | 2,703 (2,700 to 2,750) | 1,944 (1,849 to 2,030) |
| Converting and summing results in executors | 267 | 49 |
| Restoring state and seeding | 143 | 78 |
| Executors' other CPU time, less the loop's | 164 | 34 |
| Daemons and client | 101 | 60 |
| Idle, less the loop's | 103 | 57 |

**Wrong guess:** that the wait between packets was the main loss. Three quarters of the gap were inside the executors.

| Long runs, of the loop | Q1 | Q4 | Q6 | Q7 |
| --- | --- | --- | --- | --- |
| 360e978 | 71%; 68% in a second series | 81% | 92% | |
| 9b1a6e6 | 86% | 98% | | 94% |

`benchmarks.peers --sections loop --rounds 1` times the two sides about a minute apart, and each of its long runs builds
a new chunk plan. On another VM, the two commits alternated three times. **That series shows no gain beyond its noise:**
the unchanged loop's own times varied by up to 1.7x. Geometric means, in percent of the loop:

| | Awkward, long | Compiled, long | Awkward, short | Compiled, short |
| --- | --- | --- | --- | --- |
| 360e978 | 107, 85, 99 | 104, 82, 80 | 96, 78, 90 | 91, 71, 72 |
| 9b1a6e6 | 98, 91, 75 | 87, 83, 88 | 94, 84, 68 | 76, 72, 78 |

A later series added `--engines livehist-compiled loop-compiled`, so awkward code was not remeasured. It used 16 cores of
an otherwise idle AMD EPYC VM with 32, and a warm page cache. The loop's own times varied by up to 1.3x. In the order of
the runs, in percent of the loop:

| Commit | Long: Q1 | Q4 | Q5 | Q6 | Q7 | Geometric mean | Short: Q1 | Q4 | Q5 | Q6 | Q7 | Geometric mean |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 360e978 | 64 | 83 | 70 | 86 | 88 | 78 | 50 | 74 | 68 | 83 | 83 | 70 |
| 814a9f4 | 85 | 90 | 90 | 113 | 106 | 96 | 59 | 76 | 80 | 91 | 102 | 80 |
| 360e978 | 72 | 81 | 89 | 100 | 91 | 86 | 51 | 74 | 84 | 104 | 91 | 79 |
| 814a9f4 | 97 | 84 | 88 | 84 | 93 | 89 | 71 | 69 | 83 | 98 | 83 | 80 |
| 360e978 | 74 | 81 | 83 | 84 | 80 | 80 | 59 | 73 | 72 | 83 | 79 | 73 |
| 814a9f4 | 83 | 83 | 87 | 96 | 88 | 87 | 62 | 80 | 79 | 93 | 82 | 78 |

The median rose from 80% to 89% in long runs, and from 73% to 80% in short ones, whose ranges overlap. **Two of the three
long runs miss 90%.** In the one that reached 96%, the loop's Q6 and Q7 were the slowest of the six runs.

## Each change

The long Q1 without one change, over nine runs in random order. With all changes it took 1,745 ms (1,491 to 1,944).

| Change | Without it, ms | Its own timer, without and with |
| --- | --- | --- |
| A small histogram with the same pickled axes as before only appends its bins to a buffer | 1,911 (1,643 to 2,290) | 229, about 48 |
| The files of the next 20 ms of chunks are opened and planned together, with warm caches | 1,897 (1,410 to 2,134) | |
| Garbage is collected every 20 ms instead of after each chunk | 1,758 (1,546 to 2,170): within the noise | |
| numpy's array seeding as a numba kernel | 1,906 (1,696 to 2,027) | 115, about 77 |

The seeding kernel is in 9b1a6e6 and was then removed. By its timer it saves 2% of Q1 and under 1% over five queries, and
it copies numpy's logic. Passing a state from `random.getstate` to numpy saved only 14 ms.

Smaller changes:

- The chunk plan of 32,000 files takes 87, 71 and 97 ms instead of 147, 112 and 94 (medians of five, alternating). In the
  master, a new plan still delays the first chunk by 110 to 150 ms, which is 6% of the long Q1.
- Caching the digests of code objects takes the client's bundle from 2.1 to 1.3 ms (best of 30, not alternating).
- A site's only worker queues short packets in the tail too. Over 41 runs on narrow files, Q1 took 77 ms instead of 81,
  Q4 175 instead of 186, and Q7 487 instead of 494.

## What failed

| Option | Result |
| --- | --- |
| An idle slot ends the longest running packet, whose chunks are issued again | The short Q1 took 400 to 620 ms instead of 173. A slot that waits for its pull looks idle too, so each shortened packet shortened another: 425 packets instead of 80. |
| Packets of half the remaining time instead of a quarter | 0.99 to 1.06x; limited to 0.2 s, 0.98 to 1.02x |
| Counting running chunks in the remaining time | 0.93 to 1.08x |
| A tail limit of 4 or 25 ms; `SCHED_BATCH` or `SCHED_IDLE`; one report per event loop iteration | Within the noise |
| Queueing packets before the job's first measurement | No better than after it |
| A tail limit of 10 or 20 ms per MB of result | The typical query took 1.59 and 1.43 s instead of 1.63 (all 1.38 to 1.83). Not kept: it would leave most slots idle in a job with few chunks. |
| Reading dense columns one by one; swapping bytes after each basket | 0.95 to 1.01x on narrow files |
| Huge pages for the loop, as executors have | 1.00 to 1.05x, within the noise |

Sending the next packet to a busy executor was not built, nor was reading its baskets ahead. In the long runs the gaps
between packets total 1 to 3% of the time, about as much as the daemons' CPU time, which needs one of the same cores anyway.

## Narrow files

The aim was a clear margin over twice the fastest peer. **It is missed:** over 21 alternating runs with chunks of 500,000
events, 7dc41da is 1.016x as fast as 360e978 (1.005 to 1.024 by query).

Of Q1's 67 ms, chunks take 29. The first starts after 10 ms, the gaps between packets take 9, the tail 7, and the way from
the last chunk to the client 12. No single step of these exceeds about 3 ms. In Q4, Q5 and Q7, libzstd takes over half of
the executors' time.

Not built: one packet for all slots of a worker, whose executors take chunks from a shared counter as the loop's do. It
would remove the gaps and most of the tail, but speculation, fair share and leases all assume one slot per packet.
