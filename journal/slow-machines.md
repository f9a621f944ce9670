# One slow machine under open traffic

**Problem.** On 480 workers at 69d71a2, 40 and 45 of 94 queries were cancelled in two traffic runs (5 by design), and 39 with 0b0f531 on
the same machines. Most workers were half idle. One worker of the fullest site lost 41% of its time to its host and took four times as long
for a page fault. **Every trial of the current version that took over 8 s needed one of the 33 files that only this worker stored.** That also
explains why two earlier clusters could disagree so much, although their records cannot prove it.

**Reproduction.** 24 local workers with TLS, one core each, seed 22, 35 s of `benchmarks.uneven.traffic`. A real-time process takes 88% or 75%
of one worker's core. At 88%, that worker's event loop spent about 60% of its samples in TLS handshakes, and it held 350 to 390 descriptors:

1. Its chunks move away, so it must serve their bytes. Each concurrent read needs its own connection.
2. Handshakes and file reads ran at normal priority, and the threads that send the bytes at nice 10. So no answer left, no connection became free,
   and each further read opened another.
3. The waiting runs kept their slots for 2 s each, at the high priority of nearly finished jobs. That blocked the readers too.

**Changes.** File services answer at normal priority. A worker has two reads per slot in flight to one root. Jobs that wait for a source share one
check that a cached file is unchanged; those were 62% of its calls. A stalled job yields its slot.

| Core lost | Version | Complete, of 57 | Mean time, s | Trials, p95 | Scans, median |
| --- | --- | --- | --- | --- | --- |
| 1% | First two changes | 57 | 1.6 | 1.7 | 0.7 |
| 75% | Before | 57 | 6.5 | 8.8 | 8.6 |
| 75% | All four | 57 | 4.5 | 5.5 | 3.3 |
| 88% | Before | 15 | 18.0 | unfinished | unfinished |
| 88% | First two changes, two runs | 24, 28 | 16.7, 15.3 | unfinished | unfinished |
| 88% | All four | 28 | 15.5 | 19 | unfinished |

Each row is one run on a shared machine, and queries were cancelled 8 s after the last arrival. In these runs all transfer threads had normal
priority; the commit raises only the file service's. **The gain of each change by itself was not resolved.** In virtual time, without a slow
machine, yielding the slot changes the mean by less than 5% in either direction. Its first version looped forever, because two stalled jobs
preempted each other.

**At 88% the cluster still stalls.** The worker's daemon then got 2.9 s of CPU time in 40 s, for 700 calls, of which 540 were checks. Its executors
took another 1.3 s, and finished too few runs for any job to measure the slowdown. Not tried:

- One check for all files of a packet.
- A slowdown per worker instead of per job, so that new jobs start no executor there and rounds do not use it for sums.
- Serving reads in order of priority, so that trials overtake scans.
