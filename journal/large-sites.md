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
