# Workers own the order

**Problem.** Six interacting ordering rules in 0b0f531 withheld a short query's packets under load, and any worker could read from
any other. docs/internals/scheduling.md describes the replacement. It supersedes the order and the cache affinity of
scheduling-model.md and column-cache.md.

## The rewrite

2ce4055 replaced the rules by one priority from the leader and stride scheduling at workers, with estimates from service time.
48937a5 added fixed partners. **Their separate gains were not recorded.** Together with small parts and flush epochs, on 480
machines in open traffic, one run each:

| Seconds: median, p95 | 0b0f531 | Rewritten |
| --- | --- | --- |
| Trials | 0.55, 2.1 | 0.49, 1.6 |
| Scans of whole data sets | 1.9, 6.2 | 1.4, **7.7** |
| Six combinatorics queries | 58, 63 | 25, 28 |

A minimum share for every job at every worker was tried there: it delayed trials beside many long jobs, and still left gaps of 20 s.

## Slow scans

The slow scans had a tail on a full worker. Per-worker logs in virtual time, and reading the code, gave these causes. Virtual time
did not reproduce a 7.7 s scan at the standard rate, so which of them caused that one is not established.

- A job without a slot for 1.5 s had its priority doubled up to 2^16 times the total, until the leader heard of its slot. Six tails
  on one worker, or one user's 20 jobs, took turns outranking everything: another user's query finished one chunk in 30 s.
- Length was remaining work divided by all slots. On a large cluster, any job's last chunks looked like a trial.
- A priority ratio of 20 to 50 still gives some worker a half-second slice of a long job, and a scan waits for the worst worker.
- A burst's queries all started the same costly file on the same worker, from where it cannot move.
- Under overload every worker counted as saturated, even for a scan that would pass its jobs, so nothing moved.

`benchmarks.virtual_traffic` now has worker speeds of 0.55 to 1.1, and combinatorics at its cost with small parts. Cells are the mean
time of whole scans in one deterministic run. Rows are cumulative. Unrelated changes move a cell by 0.3 s, so **only the exponent's
gain, and that of the sum, are resolved.**

| Change | 36 workers, 3/s, 30 s | 60 workers, 45 s, seed 2 | Seed 3 |
| --- | --- | --- | --- |
| Before | 2.28 | 1.81 | 2.41 |
| The boost is capped; a tenth of the used time counts as length | 2.30 | 1.93 | 2.69 |
| Exponent 3 instead of 1.5 | 2.17 | 1.55 | 2.12 |
| A user's jobs in order, and blocked by each other's runs; contention bounded by backlogs | 1.88 | 1.53 | 2.18 |
| A floor replaces the boost; priorities flatten beyond 2 s | 1.98 | 1.81 | 2.13 |
| Only short jobs end a slice early; at most 16 jobs per worker | 2.12 | 1.70 | 2.49 |
| Saturation by contention; a far busier source serves cheaper chunks | 1.83 | 1.71 | 2.19 |
| The burst's median, before and after | 44, 39 | 36, 29 | 16, 15 |
| The longest gap, before and after | 26, 20 | 21, 17 | 3.5, 3.5 |

On 240 workers for 36 s, all changes together took the scans' p95 from 2.75 to 2.48 s, the burst from 45 to 36 s, and the mean of all
queries from 7.4 to 6.4 s.

The last step matters under overload, with 30 workers at 3/s for 36 s:

| Mean and slowest scan | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| Before it | 2.7, 7.1 | 5.8, 13.0 | 7.5, 19.8 |
| Saturation by contention, and short jobs are always replanned | 2.3, 5.0 | 5.8, 12.5 | 6.2, 17.6 |
| Also the busier source (chosen) | 2.3, 5.3 | 4.6, 10.5 | 4.2, 9.3 |
| Also no penalty for a busy target | 2.4, 5.4 | 4.6, 10.4 | 4.7, 10.2 |
| Also no higher threshold for any busy source: 15 to 45% more cross-site reads | 2.3, 4.4 | 4.8, 11.4 | 4.2, 8.6 |

**Wrong guess:** that the busiest user's lead slowed that user's scans. A free lead of 12 s for short jobs gave means of 2.6, 6.4 and 7.2 s.

The remaining gaps are single chunks of 7 to 11 s that share their core. A scan's tail remains at the fullest site, because the leader
sees only a site's average.

## Shares

Six busy users on 24 virtual workers for 30 s, two seeds. The longest job pays for everyone else's lead while it builds up.

| Design | Shares | Longest gap |
| --- | --- | --- |
| Before | 0.55 to 1.70; 0.57 to 1.35 | 6.6; 4.6 s |
| Priority of length^-3 | 0.18 to 1.63; 0.23 to 1.52 | 5.4; 5.5 s |
| (1 + 2 s / length)^3, which is flat among long jobs | 0.42 to 1.43 | 5.9 s |
| Final | 0.72 to 1.26; 0.67 to 1.29 | **11; 17 s** |

The gaps grew with the limit on a worker's jobs: this case has 27, and some are withheld.

## Data that is read once

`mixed-large-reads` took 43.7 s against the release's 33.8 s, over four seeds. A slow worker with 145 unreplicated files served 328
reads. Its readers waited, so they counted as overdue and slow, and their chunks were moved, duplicated and read again.

| Change | Seconds |
| --- | --- |
| **Wrong guess:** too few moves. A transfer estimate of 14 instead of 20 ns per byte | 52.3 |
| The same, with a lower threshold for moves | 58.0 |
| A non-local run may wait for six transfers before it is overdue | 37.0 |
| Also, waiting for bytes does not make a reader slow | 34.0 |

## 300 users at one site

`benchmarks.pull_latency` with 167 ten-slot workers, one run each, at a load average of 30 to 70 on 32 cores. The sub-master is saturated
in all of them. Once a pull takes over a second, leases lapse, chunks are requeued, and it does not recover.

| Design | Slots busy | Pull p50, p99 in ms | Measured for |
| --- | --- | --- | --- |
| 0b0f531 | 80% | 557, 1192 | 20 s |
| Any job passes the limit whose priority is four times the 32nd highest | 18 to 39% | 1400, 2200 to 3700 | 15 to 60 s |
| A job keeps all slots for a turn. In virtual time, a report covers 4 jobs instead of 17. | 23% | 1025, 3239 | 20 s |
| A limit of 12, and one chunk for an unmeasured job | 43% | 931, 2199 | 20 s |
| Only short jobs and new users pass a limit of 16 | 74% | 335, 792 | 20 s |
| Final | 60% | 780, 1664 | 60 s |

**The targets are missed, and the release does better.** Shares were 0.00 to 3.1 in the last run, and 0.60 to 1.56 in the release's.
The first jobs of the burst get whole grants, and a packet holds all of a job's chunks at a worker. So they fill every worker for half a
minute, whatever their priority. Without a limit, and with simultaneous submissions, shares in virtual time were 0.75 to 1.09, but a
sub-master's cost grows with the pairs of job and worker. Recalling the queues of jobs whose priority has collapsed was not tried.

`concentrate_grant` stays, since without it each of 300 jobs has two chunks at every worker (large-sites.md). Deleting it was not measured.

Turns brought initial debts of up to a whole turn. The slowest trial beside a new endless query then took 1.1 to 2.2 s in six runs,
against 0.3 s in one run before. Exempting short jobs from that debt did not remove it: one more run gave 1.65 s. The cause is [below](#a-new-endless-query).

## Oversubscribed workers

Repeating the case above showed two faults. The first burst, whose jobs are unmeasured, saturated the sub-master: p99 1,861 ms, 52% busy.
The next two had 106 and 100 ms, but shares of 0 to 10. A worker's 16 entries fill with the jobs of the lowest priority, because those
drain last.

**Decision.** A worker with more than 16 candidate jobs gets a packet only when it needs one, from one round-robin per site, and returns
chunks that do not start. Turns are deleted; 7fdeaa1 has them. The scheduler grew by 64 lines.

Rows are cumulative, with one run of 60 s each, all 99% busy or more. Other work shared the machine, and **p99 varies by 7x between equal
runs, so its differences here are not resolved.**

| Change | Shares | Pull p99, ms |
| --- | --- | --- |
| Packets on demand, the round-robin, recall after 6 s, at most eight probes | 0.41 to 5.8 | 115 |
| A packet is charged at the mean rate; the median is off by up to 25%. Optional plans fall from 2 to 0.5 per second. | 0.73 to 4.4 | 255 |
| Only newly overdue chunks request a plan | 0.33 to 5.1 | 95 |
| No turns; a recall does not reconsider the job at every worker; unmeasured jobs in every report | 0.48 to 1.14 | 202 |
| **Bug fixed:** a packet that was issued again was recalled at once | 0.67 to 1.13 | 161 |
| Those reports reverted, since they may synchronize samples; a priority counts only for its estimate | 0.72 to 1.23 | 133 |
| Fewer priority updates: the leader's CPU was 43% instead of 53%, but 47 to 60% in later runs | 0.74 to 1.11 | 123 |

In the runs that were traced, the extremes were mostly jobs from the start of the burst. They start up to 1,670 chunks on the idle site,
and then either finish as short jobs or repay their lead. The sub-master's profile is flat. Late pulls coincide with bursts of 60 to 100
sample batches, which the leader orders every 3.5 s for jobs that started together.

With ten queries over 10 s, shares were 0.09 to 1.74 and 0.06 to 1.24 with turns, and 0.97 to 1.02 and 0.80 to 1.04 without. The
sub-master's CPU was 67 and 43% against 64 and 59%.

### Alternating runs

Each run is the first burst of 300 queries on a new cluster. **The targets for latency and shares are missed, and the release's shares
are better.**

| Version | Load average | Pull p99, ms | Slots busy, % | Shares |
| --- | --- | --- | --- | --- |
| 0b0f531 | 9 to 15 | 653, 363, 85 | 99, 99, 101 | 0.86 to 1.05; 0.90 to 1.06; 0.93 to 1.18 |
| 74347e5 | 8 to 19 | 598, 138, 78 | 100, 99, 99 | 0.73 to 2.53; 0.77 to 1.13; 0.76 to 1.13 |
| The same with 20% jitter in `FlushSchedule`'s review interval, not committed | 6 to 13 | 419, 33, 52 | 102, 99, 99 | 0.75 to 2.83; 0.75 to 1.13; 0.77 to 2.59 |
| 0b0f531 | 37 to 42 | 1096, 306 | 97, 99 | 0.87 to 1.09; 0.95 to 1.07 |
| 0fdb9bd | 34 to 40 | 1752, 1623, 265 | 92, 90, 97 | 0.69 to 6.8; 0.76 to 2.7; 0.75 to 4.5 |

Three consecutive bursts with 0fdb9bd, in a separate run, had 70, 108 and 175 ms, with 84, 98 and 94% of the shares within 10%.
In a first burst the leader's priorities take about 7 s to arrive, so the 2 s correction below probably expires too early there.

With one and ten queries, p99 was 10 and 17 ms for the release and 51 and 88 ms for 74347e5, one run each at a load average of 4. The ten
shares were 0.78 to 1.20 and 0.57 to 1.19. That cause is open. 0fdb9bd had 35 and 349 ms at a load average of 31.

### A priority that rests on an underestimate

**Wrong design:** in c79b98f, a job was not short while the site's estimate exceeded the leader's threefold. Virtual time showed no harm.
With real files, one costly probe left an estimate 15x too high for good, and trials were withheld for 35 to 60 s. Six local workers at
6 queries per second for 45 s, one run each:

| Seconds | Trials: median, p95 | Scans' p95 | Mean |
| --- | --- | --- | --- |
| 0b0f531 | 0.71, 25 | 36 | 15.0 |
| Before c79b98f | 1.13, 12.0 | 58 | 13.5 |
| c79b98f | 3.3, 37.9 | 67 | 20.2 |
| The priority is divided by the cube of the error | 0.95, 9.4 | 40 | 10.7 |
| The same for only 2 s (chosen, 0fdb9bd) | 0.60, 5.4 | 16.6 | 7.5 |

### Gaps between views

`benchmarks.virtual_traffic --cases shares --workers 24` has 27 jobs. All rows precede 0fdb9bd.

| Design | Longest gap of each seed, s | Shares |
| --- | --- | --- |
| Before | 11.1, 16.6, 19.5 | 0.65 to 1.29 |
| Only the round-robin, with smaller packets for low priorities | 7.3, 6.4, 6.9 | 0.55 to 1.34 |
| Only ab207ae, which counts a burst as one long job | 9.1, 7.5, 8.4, 9.8, 9.3, 14.6 | 0.71 to 1.25 |
| Both (chosen) | 4.3, 4.0, 5.2, 9.3, 7.0, 5.8 | 0.67 to 1.34 |
| Both, with ages counted until the site's next packet, to favour large shares | 10.3, 5.2, 8.3 | 0.64 to 1.45 |

Open traffic on 30 virtual workers did not gain. Over six seeds, the mean of all queries went from 5.03 to 4.96 s, and from 7.42 to
7.53 s at the double rate. The longest gaps went from 3 to 16 s to 4 to 10 s, and from 7 to 42 s to 10 to 34 s. **Wrong guess:** that
these jobs were withheld. Those that were traced had only their last chunks left, of 7 to 11 s each, on a small part of a core.
No case of `benchmarks.virtual_faults` changed by 2%.

## A new endless query

Turns were not the cause. An endless query over a few files has a trial's priority, so a trial that arrives just after it could not
preempt it. The correction took one heartbeat to reach the leader, and another to return. With two one-slot workers, two runs each:

| Design | Slowest trial, s |
| --- | --- |
| With turns | 1.29, 1.31 |
| Without turns | 1.32, 1.30 |
| Every slice is short while a short job waits. That also suspends the last chunks of long jobs more often. | 0.40, 0.37 |
| Only a job's late first run yields (chosen) | 0.34, 0.40 |
