# Grants by rate and round trip

## The problem

A site of 167 workers with 64 slots was 41% busy with one query, and 21% with 60. A job had one unacknowledged grant of 250 to
1,000 chunks per site, which capped the chunks per round trip. Starved workers then pulled a few chunks at a time, and that saturated
the sub-master. In the other direction, each new job got thousands of chunks however many others ran.

## Changes

All figures are for 1 s chunks and simulated executors, with real masters and sub-masters 40 ms apart.

| Change | Its own effect |
| --- | --- |
| A job's window is what its share of the site's slots runs in 8 s. A grant lasts for 1.5 measured round trips. | One query: the sub-master falls from 100% to 39% of a core. On four cores the slots stayed 35% busy, because the workers' processes were now the limit. |
| A worker handles a finished run without scanning its other runs, and measures only late executors. | 640 to 280 µs per run with 64 slots, simulated executor included; 35% to 79% busy on those four cores |
| Crowded sites get whole packets for a few roots, in one rotation for all jobs, and do not spread them again. | 60 queries with 2 s chunks on four cores: 47% to 68% busy, while the sub-master fell from 86% to 65% |
| A long job's last run at a worker, and a small delivery, wait for the next periodic report. | 60 queries on 167 workers of 24 slots: 1.5 times fewer reports; 80% to 90% busy on four cores |
| Priorities go out in full at most 2,000 times per second and child. The leader's tick is rarer among many jobs, and plans are charged their real cost. | Not measured apart |

The first three and the last together, on an idle 32-core machine, alternating:

| | Before | After |
| --- | --- | --- |
| One query: busy slots, by committed chunks in 8 s | 41, 40, 42% | 116, 101, 102% |
| Its sub-master's CPU | 100% | 33 to 36% |
| 60 queries: busy slots | 21, 19, 25% | 98, 99, 100% |
| Pulls, p99 | 1,874, 1,911, 1,482 ms | 349, 301, 314 ms |
| Users' shares | 0.16 to 2.79 | 0.66 to 1.31 |

Above 100%, commits caught up with chunks from before the interval.

On 60 virtual workers (`benchmarks.virtual_traffic --seconds 60`, two seeds, against the previous release), trials took 0.43 s in the
median before and after, and 2.1 and 1.5 s against 2.2 and 1.6 s at p95. At twice the rate, p95 went from 1.6 and 2.1 s to 1.8 and 2.2 s,
and the mean of all queries rose by 3 to 4%. Busy users' shares were 0.61 to 1.25 before, and 0.71 to 1.24 after.

## Not built

**Grants as columns, with each file record once.** A chunk costs the leader 4 µs to build and 1.8 µs to encode twice, so 64,000 chunks
per second take 40% of a core. Flow control was the limit, not these bytes. Columns would matter for chunks of tens of milliseconds,
and for files with many chunks.

## What failed

| Attempt | Result |
| --- | --- |
| A window of 20,000 chunks divided by the number of jobs | The harmonic sum over a burst of 300 is still half a million chunks. It now falls with the square. |
| Letting a rotation finish its last packet | A job of unknown cost seems to need 400 chunks per packet, so each got 2,700 instead of 200. |
| Sharing the leader's directives among one iteration of its event loop | 19.7 and 18.6 ms per submission, within the noise. One client process submits too slowly to fill an iteration. |

## Bursts of queries

Of 1,000 `stop()` calls, only 409 had once ended after 8 minutes. The committer is not the cause: it had 4% of the leader's samples.
With one site, the previous release stops 1,000 queries in 7 s. With six sites the leader is saturated by work that grows with all jobs:
priorities in every directive, a grant attempt for six sites per reported job, plans, and a visit of every job in each tick. Each
`stop()` then waits about as long as its flush may take, 4 s, and a client stops 64 at a time. The 8 minutes themselves were not reproduced.

One run each, with 60 workers of eight slots at six sites. All ten processes shared four cores, at load averages of 38 and 54, so only the
direction means anything:

| 1,000 queries | Previous release | Now |
| --- | --- | --- |
| Submitting; the leader's CPU per query meanwhile | 96 s; 70 ms | 67 s; 47 ms |
| Busy slots | 6% | 94% |
| Age of views, median | 26 s | 11 s |
| Stopping | 793 in 40 s | All in 30 s |

On an idle 32-core machine, with 300 queries on 300 workers of eight slots, alternating. One run of the older code did not end within
60 s. The newer code shared the machine with a burst of 1,000 queries on three masters, whose submissions **had not ended after 95 s** in any run.

| 300 queries | Before | After |
| --- | --- | --- |
| Submitting | 29, 31 s | 20, 19, 21 s |
| The leader's CPU per query meanwhile | 83, 96 ms | 55, 50, 59 ms |
| Age of views: median; maximum | 3.8, 5.1; 30, 34 s | 6.4, 8.6, 8.0; 11, 11, 12 s |

The target of 5 ms is missed, and the leader is still saturated. In the state machine alone, a submission into a burst takes 3 ms. The rest is the running jobs' share of the time that the burst lasts:
half of the leader goes to the sites' reports, at 150 jobs per second and site plus one report per grant.
