# A memory budget per node

**Problem.** Each executor had an `RLIMIT_DATA` of 4 GiB, on workers that have 4 GiB in all. In open traffic on 60 workers,
2d79583 lost 211 processes to the kernel, and the combinatorics query ended `incomplete`. The limit also missed shared
mappings, and raised a `MemoryError` that an analysis could catch.

## Enforcement

| Option | Outcome |
| --- | --- |
| A cgroup per executor | Not built: it needs delegation, which batch systems and containers rarely give. |
| A lower `RLIMIT_DATA` | Removed: `except MemoryError` makes the result depend on the machine. |
| Adding up every consumer | Only for the optional `memory_limit_bytes`. `MemAvailable` and the cgroup's usage already cover all of them, in one read. |
| Polling, and killing the executor | Chosen. The interval is the headroom divided by 8 GiB/s, from 5 to 250 ms. In about 45 kills at a limit of 2,490 MiB, the largest overshoot was 43 MiB. |
| A seccomp filter on the size of `mmap` | Added. The kernel refuses one block larger than the machine, which is again a catchable error; the filter kills instead, before any page is touched. |

A killed executor frees its memory over many milliseconds, during which /proc shows no size. Its last size counts as
headroom until it is a zombie; otherwise one shortage would end every executor.

The victim is the largest executor, so that the query that causes the pressure pays for it. Evicting the youngest wastes less,
but ends other users' trials. Each eviction halves a packet's weight and doubles its admission timeout, which ensures progress.

## Bisection

Only a range that was seen to exceed the limit is halved. Predicting splits from bytes per event would waste less, but would
split chunks that fit. Finished parts are kept, and a retry on the same node starts from the known splits.

Splitting into 4, 8 or 16 parts gained nothing beyond the noise. One worker with 4 GiB ran combinatorics on chunks of 100,000 and
85,000 heavy events in 9.0, 12.1 and 8.6 s with halves, and in 8.9, 10.4 and 8.5 s with eighths. The killed attempts took 0.7 to
4.3 s each, 43% of the time with halves. Page faults are the likely cause: outside livehist, 20,000 such events took 1 GB,
0.4 s of user time and 3.4 s of system time on that VM.

Parts need an order. Scaling the ranks would have required a migration of every stored partial. Parts share their chunk's
rank instead, and take the upper 10 bits of the position within it.

The first version shared one mutable list of splits per chunk. The simulator found two runs of one chunk on a worker that
changed it under each other, which gave a wrong result in 2 of 125 seeds with memory.

## Results

60 one-core workers of 4 GiB at six sites, one run each, at 7e08e2c. The kernel killed nothing, and all answers were right.
Combinatorics alone completed in 21.9 s, with 6.5 s of CPU per slot.

| 30 s of open traffic, 60% CPU | The neighbor | 24 small trials: median, p95 | Read time per slot |
| --- | --- | --- | --- |
| No neighbor | | 0.44, 2.09 s | 3.3 s |
| `memory_hungry` | Complete in 61 s | 0.70, 3.65 s | 8.2 s |
| `scratch_filling`, quota of 1,982 MiB | Failed after 12.8 s | 0.65, 4.18 s | 4.0 s |

Both miss a p95 within 1.25x. The read times suggest that the hungry query displaces the page cache. The default scratch
quota was then lowered from a quarter of the free space to a sixteenth; that has not been measured. One worker with several
large suspended chunks evicted 14 executors in 21 s; most evicted at most one.

## Shares between users

Evicting the largest executor let one user's many suspended ones of 200 MB starve another's running one of 600 MB. That query
takes 5.8 s alone. Single runs:

| Rule | Seconds |
| --- | --- |
| The victim belongs to the user who holds the most, with every executor's size halved per eviction | 29.5 |
| Only the candidate's own size is halved, so that a user who thrashes does not look small | 28.4 |
| The same, once workers order jobs by stride scheduling | 8.0 |

Scratch space and descriptors use the same rule. With 256 descriptors and 60 users, evicting at once at a cap of 9 executors
completed 46 queries in 90 s. With a cap of 25, and a wait in which suspended chunks can finish, all 60 took under 31 s.

Stopping a process does not stop its timeouts, and a time namespace's offsets are fixed once it has a process. A chunk that
raises after a suspension therefore runs again unstopped. That is limited to one run per slot, since it takes CPU time from others.

Another user's query of 0.2 s on one core, with all daemons on one machine and disk; single runs of 25 or 60 queries:

| Neighbor, resubmitted whenever it ends | Median; p95 in seconds |
| --- | --- |
| None | 0.17 to 0.23; 0.23 to 0.27 |
| Endless | 0.22; 0.26 |
| Memory-hungry, now [in parts](small-parts.md) | 0.23; 0.27 |
| Scratch-filling, while the template waited for its exit and could not fork | 0.28; 0.96 |
| Scratch-filling, with that wait in the daemon | 0.29; 0.82 |
