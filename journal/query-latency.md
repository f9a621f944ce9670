# The fixed cost of a query on 16 slots

**Problem.** No ADL query took under 0.15 s, against 0.05 s for uproot with open trees. Release 2d79583 had taken 0.04 s, because it
reused executors across queries. That stays [ruled out](executor-start.md#an-executor-per-query), so a query starts 16 processes.

**Method.** A `.pth` file wrapped about 20 functions in every process, and logged each call's times and page faults. The tables have
medians of ten or more queries: Q1 over 128 wide files, on four workers of four slots, on 16 cores of an idle AMD EPYC VM.

## Where the time goes

Milliseconds, with 0.3 to 0.4 s between queries. The executors' rows are those of the median slot.

| Step | a3e04bf5 | 9a49e65f | The least possible, and why |
| --- | --- | --- | --- |
| The client packs and checks the code | 9 | 6 | 1: one pickle, and a `stat` per file |
| Submission, plan, grant and packet; the commit runs beside them | 10 | 8 | 1: three messages |
| The worker finds the code and takes a spare | 5 | 4 | 0 |
| Confinement | 28 | 11 | 2: three mounts, Landlock and seccomp |
| The executor's objects | 10 | 6 | 0 |
| First chunk: schema, loading, snapshot, first call | 25 | 14 | 1, like a later chunk |
| Seven more chunks, their reads and two more runs | 29 | 29 | 7: 1 ms each to decompress and fill |
| The last slot ends after the median one | 26 | 20 | 1 |
| Claims, and the site's batch with its fsyncs | 12 | 9 | 3 |
| Blob, commit and reply | 13 | 12 | 3 |
| **Total** | **167** | **119** | **About 20** |

An edited query adds 5 to 10 ms for its code directory, in seven calls to a thread. Narrow files have the same fixed cost.
For Q2 they add 8 chunks of 22 ms per slot, which is also uproot's time; two fifths of it is zstd.

Confinement took 13 ms of CPU time but 25 ms of wall time, and the last executor ended it 45 ms after the first had begun.
Each made about 70 mount calls, and all mounts of a machine take one lock. Earlier profiles had used one slot, where this is invisible.

## Changes

Q1 in consecutive queries, which went from 164 to 124 ms. Each row removes one change from 5e667541. Cells are the median and range of six alternating
series of 24 queries, or of three series for compiled code.

| Without | ms | Verdict |
| --- | --- | --- |
| Nothing | 124 (117 to 130) | |
| One `mount_setattr` call instead of a remount per mount | 127 (125 to 132) | Kept. It was slower in every series, although spares had made the other mounts in advance. |
| Replacing spares 3 ms after a slot is free, instead of 20 ms after most are | 131 (126 to 136) | Kept |
| Telling an idle worker at once that a job has ended | 129 (119 to 136) | Kept: four lines, and faster in four series. Its executors had exited during the next query's start. |
| Spares that mount all paths but the code's in advance | 121 (119 to 128) | **Removed.** 5e667541 has it. |
| Spares that copy the pages which earlier executors wrote to | 141 and 127, against 129 and 129, in another run | Kept. With 0.3 s between queries: 141 and 137, against 121 and 128. |
| Compiled code, nothing | 139 (137 to 148) | |
| Compiled code: indexing numba's registry in the template | 160 (158 to 165) | Kept. Each executor had visited 4,400 entries, and copied their pages. |

The client now caches its search for path names by file. Packing a package of 100 files takes 11 to 14 CPU ms instead of 32 to 40. A process's first submission
compiles 38 of them instead of 61, and takes 0.21 to 0.23 s instead of 0.29 to 0.31.

**Wrong guess:** we expected most from the mounts in advance, and built them first. A prepared namespace can be hours old, so the spare had to compare the inodes of all paths
with a rule in the host's namespace, and to exit when a mount changed: 150 lines that a credential's secrecy depended on. Between consecutive queries, spares have
too little idle time for both those mounts and the pages. After a pause they moved 6 ms of CPU time out of the query, but that case was not timed by itself.
The first table's second column includes them.

Copying pages in advance saves no CPU time: a page costs 5.6 µs in `MADV_POPULATE_WRITE`, as in a fault. An earlier prototype was dropped for that reason.
With 16 executors at once it gains more than the 6 ms seen then. A spare that copied pages is never sampled, since the set could then only grow.

## The main job

Milliseconds at a3e04bf5, as medians of three warm queries on 12 slots:

| Step | Light | Typical | Heavy |
| --- | --- | --- | --- |
| The client packs a package of 100 files | 40 | 29 | 46 |
| To the first run, with 20 ms on the link | 41 | 37 | 40 |
| Confinement and the executor's objects | 37 | 45 | 34 |
| Chunks, in the mean slot | 204 | 752 | 1,240 |
| The last slot ends after the mean one | 103 | 358 | 222 |
| From the last chunk to the result | 35 | 635 | 43 |
| Total | 460 | 1,856 | 1,625 |

The changes above shorten the first three rows: the typical query's first chunk starts after 69 ms instead of 111. The chunks alone take 2.2 s, so the target of 2.5 s
would leave 0.3 s for what takes 1.7 s. The chunks' profiles are flat, as [before](main-job.md). The next gains are in the balance between sites (0.7 s) and
in the typical result's merge (0.6 s).

## A large cached table

`defaults/large_table_slows_every_chunk.py` was thought to have regressed by 10% since a0177ffa. No commit explains that: on a loaded machine, both
versions took 3.5 to 5.1 CPU s, against a limit of 3.8 to 5.9 s that is measured anew in each run, and both failed. The table was compared twice after each
chunk, which is now done once: 155,000 page faults instead of 310,000. Over half of the time remains in recording the table.
**The script is still marginal:** it failed 2 of 7 runs, alternating with 3 of 7 at a3e04bf5.

## What failed

| Option | Result |
| --- | --- |
| Reading cached files without the background threads | No gain: 104 and 105 CPU ms for 32 chunks of Q1, against 95 and 79. |
| One dict instead of two while a snapshot visits a table's rows | No gain: 0.64 to 0.72 s for 600,000 rows, against 0.62 to 0.69 s before all changes. |
| Full collections of 70 ms during the typical query | A wrong lead. They were in the idle processes that had computed the benchmark's reference. |
| A fused kernel for unweighted fills | Not built. A fill takes 0.7 ms per 100,000 events, and decoding them about 6 ms. |
| A final total inside a sole master's transaction | Not built. It would save 4 ms, and cost another transaction. |

## What stands in the way

Twice the speed of uproot on Q1 is 25 ms, close to the sum of the least possible times. What remains is Python that runs once per process with cold caches,
in steps of under 2 ms each. Two designs have missed the target: an executor per query from a template, and spares that prepare their mounts and pages.
