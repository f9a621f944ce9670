# Starting an executor

**Problem.** On one-core virtual machines, the first chunk of a new (user, code version) took 0.3 to 0.5 s longer than
the next, and start-up took up to 25% of slot time under shared load. The target was 50 ms.

## Where the time goes

Imports, numba's cache and garbage collection were the suspects, and all were wrong guesses: after the fork, an executor
imports only the shipped modules. On one core of an AMD EPYC virtual machine, as the median of nine new users:

| Analysis | First chunk | Third chunk | Page faults | Private memory |
| --- | --- | --- | --- | --- |
| `len` | 20 ms | 1 ms | 2,100 | 8 MB |
| Light | 43 ms | 11 ms | 3,900 | 19 MB |
| Typical | 211 ms | 40 ms | 4,300 | 57 MB |

The cost follows the megabytes. The guest kernel reports free blocks of 2 MB to its host after 2 s, and touching one again
costs 2.8 to 3.2 ms per MB. Small pages that the host still backs cost 0.45 ms per MB. Trimming an executor's heap after
5 idle seconds was therefore the worst choice: the next executor could not use that memory, and the first lost it too.

The floor of a forked executor is about 30 ms: the fork, confinement, writing and compiling the shipped files, and 3,600
pages that reference counting copies. Only moving that work to idle time gets below it.

## Changes

1. **Spares.** Up to four executors are forked in advance. Each runs a sample analysis and touches 32 MB of heap, and
   confines itself when it is assigned.
2. **One heap per slot.** An executor trims its heap when another takes its slot, and otherwise after a minute. Small
   heaps are now kept: see worker-cost.md.
3. **64 idle executors per slot** instead of 32. With 40 users in turn, LRU eviction missed every time.

`taskset -c 0 python -m benchmarks.executor_start DIRECTORY` at f5b7376 and its parent. Five variants alternated three
times, on a machine with other work on other cores. Each cell has the three runs' medians, in ms per chunk. A warm chunk
took 10 to 19 ms (light), 42 to 77 ms (typical) and 58 to 97 ms (heavy). The code is fetched from memory.

| Case | Before | All changes | All but spares | All but the trim | All but 64 |
| --- | --- | --- | --- | --- | --- |
| Light: a worker's first chunk | 59, 69, 90 | 37, 40, 43 | 61, 64, 93 | 28, 32, 43 | 28, 31, 48 |
| Light: new user, idle worker | 53, 57, 73 | 36, 38, 40 | 64, 69, 73 | 38, 40, 43 | 30, 43, 51 |
| Light: new user, busy worker | 48, 66, 79 | 51, 60, 69 | 47, 68, 70 | 66, 80, 85 | 49, 64, 65 |
| Light: 40 users in turn | 58, 66, 67 | 14, 19, 21 | 15, 20, 20 | 12, 13, 18 | 50, 60, 72 |
| Typical: a worker's first chunk | 103, 122, 272 | 172, 185, 198 | 351, 364, 379 | 65, 71, 159 | 117, 163, 199 |
| Typical: new user, idle worker | 117, 117, 128 | 85, 90, 93 | 106, 116, 117 | 111, 117, 132 | 83, 84, 91 |
| Typical: new user, busy worker | 175, 184, 227 | 80, 112, 122 | 84, 100, 122 | 218, 250, 277 | 82, 99, 125 |
| Typical: 40 users in turn | 108, 122, 125 | 42, 66, 68 | 42, 48, 50 | 40, 47, 60 | 99, 114, 124 |
| Typical: 2 users in turn | 46, 56, 65 | 47, 63, 65 | 42, 51, 63 | 40, 43, 70 | 47, 52, 72 |
| Typical: GB held for 40 users | 1.4, 1.5, 1.8 | 0.8, 0.8, 0.8 | 0.8, 0.8, 0.8 | 2.5, 2.5, 2.5 | 0.6, 0.7, 0.7 |
| Heavy: new user, idle worker | 91, 126, 147 | 84, 96, 97 | | | |
| Heavy: new user, busy worker | 186, 216, 232 | 95, 116, 129 | | | |
| Heavy: 40 users in turn | 82, 147, 155 | 48, 57, 80 | | | |

A new user now adds 23 to 30 ms on an idle worker and 45 to 50 ms on a busy one. The trim may cost a few milliseconds
per change of user, which is within the noise here.

## What still misses

- A worker's very first typical chunk adds about 120 ms, and shows no gain over the old code. It needs more memory than a
  spare has touched, and the daemon needs its first 20 MB buffer. This single sample also depends on what the preceding
  measurement has just freed, which is the likely reason that "before" and "all but spares" differ threefold.
- A compiled analysis compiles once per worker, user and code version: 0.45 s for Q5, over 80% of it in numba. Machine
  code from one user's executor cannot be trusted by another's.
- Executors run at nice 10. With a profiler busy on the same core, 0.65 s of CPU time took 6.3 s. A busy daemon or
  tunnel stretches start-up in the same way.

## An executor per query

Every query now starts its own executors, and the target became 10 ms of CPU per query and worker. It is missed: an empty
analysis costs 43 ms, and a three-column scan about 60 ms. All figures here are single runs on a machine with a load of
15 to 28 on 32 cores.

| Step of a scan | ms | Page faults |
| --- | --- | --- |
| Daemon: code directory, sockets, removal | 7 to 11 | |
| `fork` in the template | 7 to 10 | |
| From the fork to the assignment | 5.6 | 800 |
| Confinement | 9 | 430 |
| Environment, opening the file, loading the analysis | 12 | 1,040 |
| First call and encoding; 5 ms when warm | 13 | 1,120 |
| Exit | 9 to 14 | |

The time follows the faults, at 11 µs each, and those are reference counts on the template's scattered pages. Only reusing
a process avoids them, and the state of extension modules cannot be reset, so that would leak between queries.

| Change | Gain |
| --- | --- |
| `MADV_COLLAPSE` on the template's heap | `fork` from 10 to 7.5 ms. Most 1 MB arenas lie between libraries and cannot be collapsed. |
| Filling the allocators' free blocks before the fork | 3,386 to 3,344 faults. Not kept. |
| A trivial numba compilation in the template | None: 650 and 690 ms for Q5. Not kept. |
| A template per set of libraries | xgboost with scikit-learn: from 2 s per query to 54 to 72 ms. pandas: from 430 to 73 ms. coffea no longer enlarges everyone's fork. |
| A spare per slot, up to 16, replaced after 20 ms instead of 1 s | First chunk of a scan from 55 to 32 ms; a resubmission on 16 slots from 236 to 142 ms. A spare costs 20 to 28 ms more CPU, while the slot is idle. |

## Running the real path in the template

Only the analysis libraries had been called before the fork. The reader, the accumulator and the snapshot made their first calls
in every executor, and a first call writes: it fills caches and specializes bytecode. A bare fork that scans one chunk, in medians
of 25 on one core; equal runs differed by 20% in time, but by 3% in faults:

| Template | Faults | CPU ms | Outcome |
| --- | --- | --- | --- |
| As before | 2,927, 2,839 | 25.9, 20.6 | |
| Has run that very scan 12 times | 2,036 | 18.9 | The bound for `sample_run.py` |
| Copies the 2,600 pages with `MADV_POPULATE_WRITE`, in two system calls | 3,269, 3,080 | 26.4, 21.3 | Not kept. We had guessed that the exception was the cost; it is the allocation and the copy. |
| Takes Python's arenas from the heap, in huge pages | 2,813 | 23.2 | Not kept: within the noise |

Daemon, template and executor together, per query of one three-column chunk, in three alternating runs of 30 queries:

| Case | Faults before | After | CPU ms before | After | Latency in ms before | After |
| --- | --- | --- | --- | --- | --- | --- |
| With a spare | 4,751 to 4,831 | 3,882 to 3,924 | 61, 61, 62 | 55, 53, 51 | 29, 29, 30 | 26, 25, 23 |
| Without | 4,096 to 4,474 | 3,793 to 3,848 | 54, 53, 51 | 49, 55, 49 | 45, 45, 44 | 40, 44, 40 |

Without a spare, the gain in time is within the noise. What remains is flat, in ms: daemon 7, fork 4, to the assignment 4,
confinement 8, set-up and loading 5, the call 6, opening, adding and encoding 8, and about 7 for the exit.

Two smaller changes came with it and were not measured by themselves: a busy worker no longer polls every 20 ms to replace its
spare, and heaps of under 8 MiB are not trimmed. Never trimming saves a quarter of a query mix's faults, but took 9.7, 8.6, 10.4
and 10.6 CPU s against 9.6, 8.5, 9.6 and 10.1, with twice the memory.

## Spares on busy workers and for coffea

In open traffic on 480 one-core workers, start-up was 40% of the trials' slot time. We timed each step of a light query of a shipped module inside its executor, as the median CPU time of 25 queries on a loaded machine:

| Step | Without a spare, ms | With one | Page faults without |
| --- | --- | --- | --- |
| From the fork to the assignment | 3.6 | Earlier | 705 |
| Confinement | 9.8 | 8.5 | 640 |
| The executor's objects and working directory | 8.6 | 8.1 | 870 |
| Opening the file | 4.2 | 3.6 | 530 |
| Importing and unpickling the analysis, and its snapshot | 14.3 | 13.9 | 1,320 |
| The first call; about 9 ms when warm | 15.8 | 14.8 | 1,225 |
| Adding and encoding | 3.5 | 2.9 | 295 |

No step of confinement takes over 1.7 ms. With the daemon, the fork and the previous executor's exit, a query took 100 ms without a spare and 63 ms with one, against 12 ms in a warm executor, for equal CPU time (99 and 103 ms).
So a spare now costs next to nothing, and two kinds of query lacked one: those on a busy worker, and all that use coffea. Both now get it. A code directory no longer parses its paths with `pathlib`, which was a third of the
daemon's profile for a package of 100 files; end to end, that gain was within the noise.

**The fixed cost is otherwise unchanged.** What was tried or rejected:

| Option | Result |
| --- | --- |
| A spare faults in 128 MiB of heap instead of 32, after 2 s or after 0.1 s | No gain in two runs each: a typical chunk took 100 to 101, 105 to 106 and 107 to 109 ms after a pause of 4 s, and ADL's Q6 70 to 77 ms in all. The CPU time per query rose by up to a half or more. |
| A spare mounts its namespace before it has code | Not built. It would gain 6 ms, and a credential that appeared after the mounts would be visible to a later query. |
| A confined template per user | Not built: 7 ms, by an earlier prototype. |
| Keep loaded corrections across edits | Not built. 128 MB of arrays cost an executor 0.06 to 0.07 s (0.46 s in memory that the host has reclaimed), and 38 MB of correctionlib's JSON 0.09 to 0.13 s. Saving that needs a process that has run one query's code and forks another's. |

## The fixed cost of a trial

Trials on 60 one-core VMs had gone from a median of 0.44 s to 0.61 s, and busy workers' spares were suspected. On an idle worker, nothing had regressed: a one-chunk scan cost 72 to 75 ms of CPU time, against 70 to 77 ms at d38844b7.
The VMs' profile showed under 2% for zeroing pages, and no sign of the spares.

| Cause | CPU ms per query |
| --- | --- |
| Daemon | 13 to 15 |
| `fork` in the template | 7 |
| 4,800 page faults | About 17 |
| Python in the executor; about 6 when warm | 25 |
| Exit | 7 |

With a spare, 34 ms of that precede the result: the code directory 2.5, confinement 11, the executor's objects 4 and the run 15. The fork, the faults and the exit, about 30 ms, are the floor of a process per query.

| Option | Result |
| --- | --- |
| One more spare than slots, for a query that arrives before the last spare is replaced | Kept. With Poisson arrivals, start-up's 90th percentile fell from 33 to 27 ms, and the latency's by about 10%, in two runs each on an idle and a busy worker. |
| An idle template looks for orphans once a second | Kept. Each template had used 0.6% of a core. |
| The client fetches its request sequence while it packs, and opens its second connection during the submission | Kept. A process's first query spends 0.19 s instead of 0.24 s outside the leader, at a round trip of 40 ms. |
| The leader chooses a query's first view after it has confirmed its leadership, not during that read | Kept. On 480 idle VMs, the first poll returned an empty view, and the second cost 90 of a trial's 340 ms. With emulated sites, 4 of 9 trials now need one poll, against none of 9; the times differ within the noise. Not measured on VMs. |
| A spare faults in the heap that an ended executor has just freed, before the host reclaims it (3 ms per MB, against 0.13) | Not kept: 144 against 116 ms of CPU time, and 127 against 119, for no gain in latency. |
| A spare writes the pages that earlier executors copied | Not kept: slot time from 34 to 28 ms, no CPU time saved, and 50 lines. |
| Removing the audit hook | Not done. We estimate under 1%, and only it sees `io.FileIO` and a saved reference to `open`. |

**The targets of 0.5 s and 1 s are still missed.** On 60 VMs, c859f57d took 0.54 s at the median and 1.85 s at the 95th percentile, against 0.61 s and 2.90 s before. These are single runs, and include the other changes of those hours. A process's first
query took 0.71 s, and later ones 0.49 s. Half of the median passes outside the leader's record of the query, mostly in round trips: every client request also waits for a confirmation of leadership, about 45 ms, so a poll for a view that is already committed costs two.
The 95th percentile consists of trials with a result of 22 MB or with heavy combinatorics, not of start-up.
