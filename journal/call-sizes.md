# Sizing calls by bytes and time

**Problem.** A chunk was a fixed range of one file. A 2 GB file of 40,000 events was one call, which needed 6.4 GB, was killed on a 4 GiB
worker and started again in halves: about 775 s for the full-size query on 12 workers, with the first view at 21 s. An analysis of 2,000 events/s left
seven of eight slots idle for 50 s, and a chunk that timed out was lost. The right size depends on the analysis, but the plan is fixed before it runs.

## Designs

| Design | How | Result |
| --- | --- | --- |
| Whole chunks | As in 0.1.0 | Cheapest if memory is unlimited. The first view waits for a whole file. |
| By the file's bytes | The plan cuts at 128 or 256 MiB of all columns. Measured through `chunk_size`. | Good for wide analyses, but a three-column query makes 8 or 16 times the calls, and a slow analysis of narrow files gains nothing. |
| In place | The executor runs the parts one after another, under the chunk's coverage bit. Commit 2928d335. | Bounds memory, and changes nothing else. No view before a whole chunk, and no other slot can help. |
| **Subchunks** | The worker replaces the chunk by halves with their own bits, which its parents adopt from its reports. | Chosen. |

`python -m benchmarks.call_sizes --files 8`: four one-slot workers on four cores, eight files of 2 GB in the page cache. Each cell has the median seconds
to the result, their range over three runs, and the median first view. The first table is from a quiet machine, with subchunks of 256 MiB and no use of estimates.

| Analysis | Whole chunks | By the file's bytes, 256 MiB | Subchunks |
| --- | --- | --- | --- |
| All columns, 20 MB result | 10.5 (10.4 to 13.3); 5.5 | 12.0 (11.1 to 12.7); 2.7 | 13.1 (11.7 to 13.5); 2.2 |
| A quarter of the columns | 4.1 (3.3 to 5.8); 2.7 | 4.0 (3.7 to 5.0); 1.9 | 4.0 (3.6 to 5.8); 2.3 |
| Three columns | 0.17 (0.13 to 0.17), 8 calls | 0.23 (0.22 to 0.23), 64 calls | 0.18 (0.17 to 0.21), 8 calls |
| 10 s per file, five files | 19.3 (18.9 to 22.1); 10.0 | 15.9 (15.1 to 16.5); 1.7 | 18.4 (17.7 to 19.6); 3.8 |
| 10 s per file, one file | 9.5 (9.2 to 10.3); 9.5 | 3.8 (3.3 to 4.2); 1.8 | 6.8 (6.2 to 7.0); 4.0 |
| One of eight files takes 10 s | 9.7 (9.3 to 12.0) | 4.1 (3.8 to 4.3) | 7.8 (7.7 to 8.3) |

The last four rows of the first column were measured with the in-place design, which does not split those queries. The second design looks good for the slow
analyses only because these files are wide. The two designs that depend on the analysis, at 128 MiB and alternately on a busy machine:

| Analysis | In place | Subchunks |
| --- | --- | --- |
| All columns | 12.0 (9.4 to 13.2); 5.3 | 11.7 (11.7 to 12.2); 1.2 |
| A quarter | 3.8 (3.4 to 3.9); 3.0 | 4.1 (3.8 to 4.1); 2.1 |

On 12 one-core workers of 4 GiB, with subchunks of 256 MiB and the new read path together, all columns took 216 s (bare loop 170) and a quarter 54 to 59 s
(41.6). No executor was killed, and the first views came after 2.5 to 3.3 s.

## Later changes, each by itself

| Change | Why | Gain |
| --- | --- | --- |
| Subchunks of 128 MiB | At 3.5 times compression, 256 MiB gave executors of 1.23 GB. | Measured through `chunk_size`: CPU time for all columns 40.2 (39.7 to 43.9) against 42.6 (37.9 to 43.6) s; first view 1.8 against 2.7 s; 0.5 to 0.8 GB for that file |
| Divide only above 192 MiB | Halving every 158 MB chunk of NanoAOD cost a probe of 1,499 branches each. | 11.4 (9.7 to 11.6) against 13.5 (12.2 to 15.3) CPU s for all columns |
| Time a chunk before its call if the scheduler expects 4 s | Killing the first call loses 2.5 s per slot. The leader remembers the user's previous query. | One slow file, as a rerun: 3.3 and 3.4 s instead of 6.8 |
| Send a divided chunk's cost to the sub-master | It took the subchunks of a costly file for cheap ones, until one had finished. | One costly file of eight: 5.6 s instead of 7.6, and 3.8 s as a rerun (single runs, together with a shorter timing probe) |
| Runs of 4 s while subchunks wait for a local disk | Nothing is read between two runs. | 91% instead of 84 to 87% of an emulated disk of 150 MiB/s (two runs each) |
| Merge complete halves before listing a coverage | Building a subchunk takes 11 microseconds. | `view.coverage` of 320,000 subchunks: 0.07 instead of 4.1 s |

## Options that were only reasoned about

| Option | Why not |
| --- | --- |
| A fine plan whose chunks an executor joins for narrow queries | The bits would depend on which chunks the scheduler keeps together. |
| A probe at submission that chooses the plan | Every query on large files would wait for a round trip and an executor, and one probe does not describe all data sets. |
| A new job with a finer plan | It discards unsaved outputs and all executors, which is worst in the tail, where it is needed. |
| The leader divides on a worker's offer | The slot has started the next whole chunk by the time the subchunks come back, so the first view gains nothing. |
| The owner lends parts to idle peers and sums them | No view before the whole chunk, and every part's 20 MB would cross the network. |
| Dense indexes for subchunks | Their order would have to be committed before any is issued. With the node in the high bits, 320,000 subchunks are 16 runs of a bitmap. |
| A signal that interrupts a slow call | It cannot interrupt compiled loops, collides with the analysis's own alarms, and loses the call even if it then stays whole. |
| Limit decoded bytes | The index has only compressed sizes. A probe's ratio is a sample, so a warm and a cold executor could disagree near the limit. |
| Infer the depth from the previous chunk, without a probe | It saves 2%, but boundaries would depend on an executor's history. |

## What the simulator found

A truncation can release a chunk that the executor has just begun to divide; the worker now ignores that division. A model in which any attempt could
divide an unreadable chunk never ended, because subchunks start without failures. A real division needs a successful probe, and repeats at the same depth.
Seed 5,001,024 found a real livelock: subchunks that crashed within one report interval were never listed to the leader, which ignored their failures and
granted their chunk again. The leader now also adopts the subchunks that failures name.

## Sharing the last chunks

A chunk under 4 s was never shared, and neither was one of 5 s among faster ones: it was timed only at twice the mean, and then had less than two thirds left. The sub-master now sends the number of idle slots per unfinished chunk.
A flag was considered first, but every worker would then kill its call as soon as one slot is idle.

Seconds on five one-slot workers of one busy machine. The first figure is a user's first query, and the others are reruns.

| Chunks | Limit | Before | With the number of idle slots |
| --- | --- | --- | --- |
| Six of 5 s among twelve of 0.1 s | 6.2 | 11.5; 11.7 | 8.4; 8.1, 7.6 |
| One of 12 s among 23 of 0.3 s | 3.8 | 7.1; 4.6 | 5.4; 4.6, 5.0 |
| One of 3 s among 15 of 0.2 s | 1.2 | 3.4; 3.2 | 3.2; 2.6, 2.9 |
| Six of 2 s | 2.4 | 4.4; 4.2 | 3.4; 3.6, 3.6 |
| One of 2 s | 0.4 | 2.2; 2.2 | 2.1; 1.0, 1.1 |
| One with a fixed cost of 1.5 s | 1.6 | 1.7; 1.7 | 1.7; 2.4, 1.7 |

The last rerun first took 7.8 s, because a timing makes four calls. The older rule had the same fault from 4 s on. A timing before a call now ends after a quarter of the expected time, or 0.75 s,
and a worker skips such timings for ten minutes after one of that user's was futile.

On 480 workers, the uneven combinatorics took 15.0 and 11.0 s, against 14.6 and 12.2 on other machines before this change and 24 with 0.1.0. **The target of 8 s is missed.** In the faster run, half of the workers finished at 7.0 s,
90% at 8.0 and the last at 10.7, each with one undivided chunk of 4.4 to 4.8 s at the site with the most data. Slots at other sites are not counted as idle. Also, the 0.75 s then applied to the timing of a running call too, which takes
0.25 to 1.1 s on a shared core of the faster development machine. That limit is gone, but the run was not repeated.

## What remains

A slow analysis's first run on a worker still loses 1 to 2.5 s per slot until its cost is known, so a first query gains little from sharing chunks under 3 s. `view.splits` takes 4.5 s to list 300,000 splits.

## Subchunks that inherit failed reads

Seed 5,000,073 passes, but takes 90 CPU s: its workers keep dividing chunks of corrupt files, and each division restarts `unavailable_timeout`.
Letting subchunks inherit their chunk's failed reads ended it after 393 divisions instead of 560. However, at least 10 of 500 seeds then broke the simulator's
rule that every missing chunk has itself waited for the timeout. That rule stays, so the change was dropped.
