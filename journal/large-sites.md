# A sub-master with 167 workers and 300 users

**Problem.** 300 queries saturated a sub-master: pull p99 1.2 s, slots 53% busy, shares from 0.2 to 10.6 over 15 s. A site holds
100,000 chunks, so each job had two per worker. Packets were that small, and each ended with a credit, a call and a receipt.

**Decision.** Among many users, a job's grants fill whole packets on a few storage roots. Small partials travel merged in
reports. Progress reports, optional plans and scans of all jobs are limited per site. A larger window was not tried: whole
packets for every job and worker need a million chunks per site.

## Steps

`benchmarks.pull_latency` with one site and 300 queries, 15 s, one run each. Rows are cumulative. The load average was 14 to 56
on 32 cores, and latency varied by 3x between equal runs, so **the gain of each change by itself was not resolved**.

| Change | Slots busy | Shares | Pull p50, p99 in ms |
| --- | --- | --- | --- |
| Before | 53% | 0.20 to 10.6 | 675, 1238 |
| Merged attachments; 250 progress reports per second; grants on the roots of a job's first chunks | 66% | 0 to 22.5 | 292, 929 |
| Pseudo-random roots; optional plans at most every 0.4 s on a saturated site | all | 0.13 to 1.35 | 380, 980 |
| Offers indexed by user (9da079b), two runs | all; 96% | 0.31 to 2.17; 0.19 to 1.56 | 31, 155; 4, 79 |
| Ticks skip idle outboxes and credits | 71% | 0.62 to 1.86 | 49, 254 |

A user gets only four packets in 15 s, which limits those shares. Over 60 s they were 0.92 to 1.06, 0.83 to 1.11 and 0.90 to 1.22.

| Three alternating runs | 01d04a2 | c77795d |
| --- | --- | --- |
| One query: sub-master CPU | 59, 53, 59% | 36, 43, 42% |
| One query: pull p99 | 28, 274, 73 ms | 21, 139, 62 ms |
| Ten queries: sub-master CPU | 87, 54 (with 71% of slots busy), 82% | 57, 71, 64% |
| Ten queries: pull p99 | 62, 729, 175 ms | 30, 412, 30 ms |

## What failed

| Option | Result |
| --- | --- |
| Granting the roots of a job's first chunks | Jobs on one data set have the same order. A tenth of the workers had over 170 jobs, the median one had 20, and 80 jobs had no finished chunk after 27 s. |
| Sorting a worker's offers for each report | 15 to 22% of the event loop's time. Filtering the sorted users takes 4%. |

**Wrong guess:** that final flushes dominate. With merged attachments the sub-master stayed saturated.

## What remains

The 10 ms target is missed. With 300 queries the profile is flat: 350 reports per second take 37% of the event loop, commands 18% and
ticks 8%. A sole site also logs and sends all 100 batches per second, whose threads use a fifth of a core. Six sites would share those,
which was not measured. A plan for 167 workers still blocks pulls for 10 to 25 ms, once or twice per second, which by itself
exceeds the target. It would have to yield to the event loop, or examine only the workers that changed.

## Work that depends on what changed

| Change | Its own effect |
| --- | --- |
| A sub-master plans a job only over the workers that hold or store its unfinished chunks, their partners and enough idle ones | A trial's plan examines under 20 of 101 workers. |
| A worker with three or more jobs reports a long job's mere progress every 1.8 s | Job reports per second fell from 1,360 to 890, and reports' share of the sub-master's samples from 27 to 18%. |
| The leader plans each of 60 long jobs every 2 s, unless a report or a change of members needs a plan | With the other changes, its CPU for one site fell from 39 to 25% of a core. |
| A refill skips a directive that already has 1,000 chunks | The longest directive took 12 instead of 25 ms at 7,700 chunks per second. Up to 17 jobs' refills had fallen into one. |

All figures below are from an otherwise idle 32-core machine, with old and new alternating. The new side includes the other changes of the same hours.

| Case | Before | After |
| --- | --- | --- |
| One site, 60 queries: pulls at p99, ms | 75, 83, 44 | 99 without the last change; with it 37, 41, 50, 67, 51; deferring only once 53, 50, 47 |
| Its sub-master's CPU | 79% | 69 to 73% |
| The lowest share | 0.75, 0.83, 0.69 | 0.69; 0.36, 0.46, 0.72, 0.72, 0.68; 0.69, 0.76, 0.77 |
| Six sites, traffic that offers 89%: trials' median and p95, s | 1.05, 1.95; 1.04, 1.86; 1.11, 1.86 | 0.75, 1.40; 0.69, 1.36; and 2.9, 11.3 while the host withheld a third of the CPU time |
| Six sites, 60 permanent queries of 3 s chunks: busy slots | 64% | 70% |
| The same with chunks of 6 s: pulls at p50 and p99, ms; the leader's CPU | 348, 1,223; 98% | 149, 487; 81% |

Unlimited deferral probably caused the two low shares, since a job that comes last in one report does so in the next. They did not recur in three further runs, so that is not proved.
With chunks of 6 s, commits in the interval were 105 and 134% of the slots' capacity. They were catching up, so that case does not measure busy slots.

**90% of 64,000 slots under 60 permanent queries is missed by this design too.** Three things saturate together:

- The simulating processes. The production worker costs about 1.2 ms per run, ticks included, so 21,000 runs per second need 25 of the 32 cores. Their timers were 2 s late.
- Each sub-master, with a flat profile: reports 26%, plans 17%, directives 8%, flushes 8%, its own reports 6%. A site with idle slots plans far more often than a full one, so it does not catch up.
- The leader, with half of its samples in the sites' reports, 16% in plans and 6% in telemetry.

Several packetizers per site were not built. They would relieve the sub-master, but add reports at the leader, and 32 cores could not show a gain. The next measurement needs simulated workers on several machines.

**Wrong guess:** that full garbage collections cause the slowest pulls. The longest collection of a sub-master under load took 11 ms.
