# Streaming partials by segment

**Problem.** Each hop stored and verified a whole partial before the next one began. A 2 GB result was copied into new memory about eight times in
sequence, and reached its client 10 to 21 s after the last chunk. On 480 workers, a 22 MB result took 1.9 to 2.4 s. Tuning the single stages had
[gained nothing](merge-processes.md#after-the-last-chunk-missed).

"Quiet" is an otherwise idle 32-core virtual machine, and "shared" is five cores of a busy one. Links are emulated. Every answer was checked.
A page that such a machine has not touched for two seconds costs up to 2.7 ms per MB, against 0.07 for a copy, so first queries are slower than later ones.

## The design

| Option | Verdict |
| --- | --- |
| Shards end to end: each part is a partial with the whole coverage | Not built. All sites would have to agree on their number, a growing result would be split again, and the shards of a histogram with categories move their rows at each join. |
| Threads that block until a segment has arrived | Not built. It is the least code, but the simulator cannot block, and a worker's few output threads could deadlock. |
| Accept a delivery when it begins, and redo its chunks if it breaks | Not built. One broken transfer would discard everything that had been merged with it, and a round all of a site's work. |
| One blob or log file that is written in steps | Not built. A blob's name has its checksum, and a file per part needs no new operation in any store. |
| **Heads first: a merge lists the addends of each segment, and a part is computed once they have arrived** | Built |

Format 5 had the segments' sizes and checksums in the header, so the header could exist only after the last sum. Format 6 moves them into the groups. Merges already
deferred their sums, so a segment that has not arrived is only one more kind of addend. An operation that needs its values raises an error, and is repeated on a copy
once all parts are there. The state machines still see a partial only when it is whole. Everything earlier is a prediction whose failure costs only time.

The eight copies remain, but they run at once.

## Results

Seconds from the last chunk to the client, in three alternating runs.

| Quiet; `benchmarks.merge_tail` | b0e2cbc6 | Streamed | Limit |
| --- | --- | --- | --- |
| 22 MB, 18 workers at six sites; medians of three queries | 0.85, 0.81, 0.82 | 0.70, 0.69, 0.70 | 0.3: one transfer and three round trips |
| 200 MB, two sites of eight workers, with rounds; second query | 4.01, 3.23, 3.25 | 2.25, 2.24, 2.34 | 1.7: one transfer |
| 2 GB, one worker and one master; second query | 13.8, 9.7, 10.0 | 5.0, 4.8, 4.6 | The target is 6. |
| The same, first query | 20.9, 13.1, 13.4 | 7.2, 7.2, 6.8 | |

The 2 GB rows are of 88904c07, which changed nothing else. The others are of the final code, so they include the direct last deliveries below. On five shared cores, 22 MB took 1.12, 1.07 and 0.99 s before,
and 0.85, 0.95 and 1.08 s after. **On 480 real workers it gained nothing:** 3.7 (with profilers), 1.9 and 2.5 s at 9d954032, against 2.2, 1.9 and 2.4 s on other machines. The time from the last batch to the commit
fell from 0.55 to 0.9 s to 0.3 to 0.8 s, but the round before it took 1.3 to 2.6 s.

At 2 GB, the commit follows the last batch by 0.1 s instead of 2.2 to 7.5 s. The worker is now the slowest stage: it sums and packs at about 600 MB/s, and a first query waits
for its new pages. The client verifies for 0.7 to 1.0 s after the last part. Four threads made that slower, 0.14 instead of 0.06 to 0.10 s per 300 MB.
The worker keeps 4 to 6.5 GB of heap afterwards, against 2.3 to 3.1 GB, until its periodic trim. The master's CPU time rose from 5 to 15 s to 8 to 11 s.

**Live views of a huge result.** Samples were limited to 30 MB/s, so a 2 GB result had one view per 67 s. They may now also take a third of the time, as measured.
A 500 MB result on shared cores got a view of one slice every 4 to 7 s. Its last sample then delayed the final commit, so such a sample is postponed: 3.6 s after the last
chunk became 2.8 s, in one run each.

## What went wrong

- **Small parts for every last delivery.** With 40 workers that all deliver directly, eleven calls per partial doubled the sub-master's CPU time: 14.0 against 6.6 s, and
  1.31 against 1.15 times the ideal duration. The sub-master now asks for parts only where it will pass them on.
- **A total without its predecessor.** The draft tested whether its sum was still the single batch by identity, and a small sum is merged in place. A unit test caught that before it was used.
- **Starting the final round early** (bd2182a0 on the branch `merging-early-rounds`, not kept). The round began when half of a site's workers had finished, with the others as open members that only send. On 240 virtual workers
  of equal speed, a query took 5.08, 5.31 and 5.35 s against 5.05, 5.12 and 5.20 s. With speeds that vary as on shared hosts (`--cases shared-hosts`, 360 workers, five seeds) it
  took 5.86 against 5.96 s on average, which is within the noise. The workers of the last site finish within 0.3 s of each other, so there is little idle time to use.

## What remains of 22 MB

The counters of 80 real workers show a round as 0.6 s of a full core on the mean worker, and 1.0 to 1.25 s on the slowest, whose host takes half of its time. Arithmetic is 0.05 s of that. A
profile of the daemon on one machine is flat: 37% in the interpreter, 29% in the kernel, and no function above 4% besides the interpreter's loop. Shards of 2 MB have one part,
so only larger results overlap the round with the next transfer. The next gain needs fewer bytes or fewer workers per result.

A few partials now skip the final round. Up to six reach a sub-master in the time of the round's second transfer, need no busy third worker, and stream on. A 25-file trial
on 120 virtual workers, whose model has no parts, took 2.00 instead of 2.12 s on average over five seeds. Epochs keep their rounds from three partials on.
