# Control messages that list only changes

**Problem.** Every report and directive listed every job. Under open traffic on 600 workers the leader and the sub-masters
used 0.7 to 1.0 cores each, and at most 100 queries could run.

| Design | Outcome |
| --- | --- |
| Repeat each change until it is acknowledged (4a1c063) | Passed 2,100 simulator seeds, but collapsed under 300 simultaneous submissions: messages grow as their receiver falls behind. The simulator has no CPU time, so it could not show this. |
| Send each change once; a gap in either direction causes a snapshot | Chosen, and shorter. In the same burst, the leader's profile samples in handling reports fell from 323 to 26. |

A lost directive may have held a revocation, so a child does not extend its lease between a gap and the snapshot's answer.
On a busy cluster every job changes all the time, so changes alone bound nothing. Mere progress therefore goes round-robin.

## Overload

With the protocol fixed, a sub-master still stayed overloaded once a burst had delayed it: leases expired, runs became overdue,
and their claims caused more messages. One site with 167 workers of 10 slots, 1 s chunks, one user per query; single runs
on a machine with a load average of 18 to 30 on 32 cores. Each row adds to the previous one.

| Change | 20 queries: slots busy, pull p50 | 300 queries |
| --- | --- | --- |
| Only a new offer looks for a packet | 55%, 871 ms | 0%; the time went to a million granted chunks and their plans |
| 100,000 granted chunks per site; a planning budget that counts steps | 31%, 1,708 ms | 41%, 1,150 ms |
| One report in flight per worker; one round of answers per loop iteration | 99%, 142 ms | 51%, 933 ms |

**The target, a p99 of 10 ms with 300 queries, is missed by far.** The profile is flat. A packet has about three chunks, and
its job is reconciled at its assignment, at each chunk's start and end, and after its delivery, for 85 microseconds each
plus 45 for the directive. Its partial is then decoded and merged alone. After 40 s of warm-up, slots were 53% busy, with
a p50 of 467 ms and a p99 of 977 ms. Packets of 2 s instead of 0.5 s, with ten times the grant window, gave 81% but a p99
of 1,352 ms, and were not kept.

**A single query** has a p99 of 36 ms on that site, against the release's 14 ms. Each plan blocks the loop for 10 to 25 ms, about
four times a second. Smaller steps in the plans of a long job made no measurable difference. Refilling the grant window only once
it was half empty was a mistake: ten consecutive grants gave a p99 of 92 to 112 ms.
