# The cluster against a bare loop

The target is 90% of a bare loop's throughput. **It is missed:** in runs of several seconds the cluster reaches 86% with
awkward code and 78% with compiled code.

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

## The limit of this design

The loop takes 105 ms for the short Q1. Submission and the durable commit alone take about 20 ms, which caps it at 84% and
Q4 at 95%. Not built: sending the next packet to an executor that is still busy. It would remove the wait between packets, but a
queued packet could no longer be cancelled or overtaken without the executor's cooperation.
