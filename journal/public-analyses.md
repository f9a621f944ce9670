# Seven public analyses, each from a new process

**Problem.** After an edit, they should run 2.5 times as fast as on coffea, and none slower in its first run. [The benchmark](../docs/benchmarks.md#public-analyses) gave 1.6 after the first design, on an overloaded machine, and one
first run of 0.66. It gives 2.4 after [the second](#second-design-overlap-and-less-work-per-process). The same mean was measured before these changes, by another driver, on files of half the size and without checking `pocket`, so the two do not compare.

## Where an edited run's time goes

Seconds of single runs on a loaded machine, after the changes below. Each of four slots runs two chunks.

| Analysis | Connect and submit | Start of an executor | Chunks, per slot | What the chunks do |
| --- | --- | --- | --- | --- |
| `physlite` | 0.2 | 0.05 | 0.3 | Mostly decoding |
| `agc` | 0.4 | 0.1 | 0.8 | awkward, with no step above a sixth |
| `adl` | 0.3 | 0.05 | 1.0 to 3.0 | A first chunk took up to 2.7 s and the next 0.4 s. Q6's arrays probably fault in memory that the host has reclaimed. |
| `pocket` | 1.8 | 0.4 | 0.9 | One chunk is repeated, to check a variable that the processor sets in its first call |
| `btv` | 2.4 | 0.4 | 1.4 | A fifth is `np.unique` |
| `agc-ml` | 0.5 | 0.15 | 4.9 | About 60% is xgboost's prediction |
| `wr` | 1.4 | 0.2 | 6 | 40% was correctionlib |

Two limits remain. `agc-ml` and `wr` spend most of their time in code that both engines run alike. And a new process must read, compile, import again and compare a whole package before it
can submit: of `btv`'s 1.9 s, the second import is a fifth, compiling 12%, hashing its 120 MB 11%, and disassembling its functions 10%. coffea's futures fork from the client, and do none of that.

## Changes, each by itself

| Change | Gain |
| --- | --- |
| No garbage collection during a submission; each source is compiled once, and each function disassembled once | First `submit` of `btv` from 3.8 to 2.5 s, and of `pocket` from 2.2 to 1.9 s. Up to 0.35 s of that is only postponed, to a collection when the result arrives. |
| Compressed files are not searched for paths, and no file is compared with itself | A repeated `submit` of `wr` from 0.54 to 0.59 s to 0.36 to 0.38 s, and of `pocket` from 0.65 to 0.54 s |
| [Corrections on arrays](array-corrections.md) | 0.4 of the 2.7 s of a chunk of `wr` |
| [Spares for coffea](executor-start.md) | Not measured by itself |

**Wrong guess:** that the checks of stored random numbers cost `pocket` and `wr` a tenth. The driver itself had caused them, by seeding numpy for analyses that draw nothing. It now seeds only `agc`.

## Not built

| Option | Why not |
| --- | --- |
| Store the second import's verdict on disk | An edit of the package changes its key, so it would help only edits of the script, as in this benchmark. |
| Store the summaries of sources, and the digests of data files, on disk | Python's own bytecode cache and four hashing threads now gain most of that, without a cache to evict. |

## Second design: overlap, and less work per process

During `submit`, three of four cores were idle. The client now does less, and does it beside the scan and beside its child's import. The executors' part lost its largest avoidable items.

Seconds of a process's first `build_submission`, as the median and range of three alternating runs on two cores, at a load of about 20. Each row adds to the one above.

| Change | `btv` | `pocket` |
| --- | --- | --- |
| a0177ffa | 2.28 (2.01 to 2.40) | 1.20 (1.17 to 1.26) |
| Decode bytecode without `dis`, with equal digests; load `__pycache__` if it is well newer than the source; hash data files in threads | 1.41 (1.36 to 1.52) | 1.14 (1.08 to 1.17) |
| Describe the variables while the child imports; one digest and one traversal per value | 1.16 (1.08 to 1.17) | 1.00 (0.97 to 1.30) |
| Ship bytecode from 1 KiB instead of 8, which the child and each executor then load | 1.00 (1.00 to 1.23) | 1.01 (0.95 to 1.02) |
| Compare plain functions by their code, and hash them during the import (93e00267). **Removed.** | 1.00 (0.90 to 1.08) | 1.05 (0.93 to 1.27) |
| Compile only the members of a package that the analysis can import | 0.93 (0.90 to 1.04) | 0.93 (0.82 to 1.03) |

These rows also removed the child's directory in a thread. That saved 0.02 to 0.04 s, but made a test fail once in a while, and was taken back.

| Other change | Gain, by itself |
| --- | --- |
| Pack the analysis while the cluster scans | A first scan of the eight files takes 0.9 s, which the packing now hides. Single runs; nothing after an edit. |
| Probe a lazily set attribute only if the call reads it | One chunk of `pocket` no longer runs twice: 0.5 s on the critical path, in a profile |
| vector's formulas in blocks of 32,768 | Q6 of one chunk from 370 to 306 ms, and from 673 to 599 MB. `delta_r` of pairs from 78 to 69 ms. Blocks of 8,192 were slower. |
| Patterns of combinations only for the list lengths that occur | Three of the eight chunks have an event with over 35 jets. Q6 of one went from 0.60 to 0.50 s, and from 813 to 594 MB. |
| `np.unique` of integer rows as one number each | From 105 to 2 ms per chunk of `btv` |

**Old against new.** Most of the step from 1.6 is the machine: a0177ffa gives 2.2 on this one. Each version alternated with coffea, but not with the other; a0177ffa ran 20 minutes later, against the futures only.
A run of an intermediate version gave 2.0, so the means vary by about as much as they differ.

| Ratio to coffea | `adl` | `agc` | `agc-ml` | `btv` | `physlite` | `pocket` | `wr` | Geometric mean |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| After an edit, a0177ffa | 2.46 | 4.47 | 1.52 | 1.71 | 2.15 | 2.06 | 1.84 | 2.2 |
| After an edit, 3ee0889c | 2.73 | 4.34 | 1.52 | 2.03 | 2.32 | 2.63 | 2.07 | 2.4 |
| First run, a0177ffa | 1.27 | 1.66 | 1.22 | 0.97 | 0.93 | 1.33 | 1.80 | 1.3 |
| First run, 3ee0889c | 1.64 | 2.06 | 1.21 | 1.38 | 1.21 | 1.83 | 1.58 | 1.5 |

**What remains,** from profiles of edited runs:

| Analysis | Largest items |
| --- | --- |
| `agc-ml` | xgboost's prediction is 42% of a chunk, and the analysis's own Python loops and model loading 20%. The two short probes for stored random numbers take 1.5 s on one slot, since each call has a fixed cost of 0.75 s. |
| `wr` | Corrections take a quarter of a chunk. The rest is spread over hundreds of array operations, of which none has 5%. |
| `btv`, `pocket` | 0.9 s in `submit`: 0.3 for the second import, 0.2 for the files, and nothing else above 0.15. Then each executor imports and saves the package for 0.3 s. |
| `adl` | Up to 45% of all CPU time clears new pages, which this VM has returned to its host. Q6 holds 530 MB of indexes and sums. |
| `physlite` | A fifth is the client's imports and its connection, and half of a chunk is zstd. |

**Not built.** Starting executors before the client's comparison has ended would hide 0.3 s, but both packages have changed values, so a speculative query would be discarded. Splitting a processor's
chunks by their arrays would help `adl`, but changes the results of processors that return something per chunk. A fast path for the fields of unions would save `pocket` about 0.1 s, and one for `np.remainder` about 1%.

**Wrong guesses.** The first version of the fast path for `np.unique` was never taken, since numpy passes it a column and not a flat array; its differential test passed all the same. And a sampling profiler at 1 kHz
added about 0.2 s of kernel time to a chunk on this VM, which looked like page faults.
