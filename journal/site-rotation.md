# Turns for jobs with small shares

## The problem

Every job had chunks at all six sites, and each pair of a job and a site was reported, reconciled, answered and refilled. With 1,000 queries on 120
simulated workers of 20 slots, submitting took 74 s and 65 ms of the leader's CPU each. Views were then 10.5 s old in the median, and up to 71 s.

## Steps

All rows are single runs of that case, on seven shared cores, and cumulative.

| Change | Leader's CPU per submission | Age of views: median, p95, oldest |
| --- | --- | --- |
| None | 65 ms | 10.5, 33, 71 s |
| Grants by reference; a job with a share below 1/64 has chunks at one site at a time; no pass over all jobs per directive or submission | 49 ms | 10.3, 18, 23 s |
| A site reports a turn only every few seconds and at its end, and the leader orders no samples for it | 34 ms | Not measured |
| Ended turns are sealed with the heartbeat, and a tick skips jobs that wait for a turn's end. The client reuses its code bundle. | 14 ms | 3.8, 8.2, 16.5 s |

The second row alone gained little, because the sites still reported 900 jobs per second, and the leader ordered two samples per turn. The pairs had
fallen, but the fixed rates filled the time that this freed.

**The figure per submission was misleading.** It divides all the leader's CPU time during a burst by the number of queries. The benchmark's one client
process needs 28 to 59 ms per submission, so most of that time is spent on the queries that already run. The first 500 of a burst from a faster client cost 5.8 ms each with that
work included, and a burst of 60 costs 2.7 to 3.8 ms each.

On an otherwise idle 32-core machine, 300 queries on 300 workers cost 15 and 21 ms per submission by that measure, against 50 to 59 ms. Their views were 2.3 and 2.4 s old in the median,
against 6 to 9 s. 1,000 with three masters took 56 and 58 s to submit, which was the client's time, and cost 41 and 44 ms each.

## Details that mattered

- A trial's priority is millions of times that of a long job, so a plain share would confine everything else. Higher priorities therefore count as equal to the job's own.
- A job at one of six sites needs six times its priority there. That factor stops below the priority of a short job, which would let it preempt.
- Each job's first plan borrows from the planner's budget. A burst of 1,000 left a debt of 50 s, in which no job was planned at all. The debt is now bounded.
- At first, a burst of new jobs got eight chunks each whatever the cluster's size, and turns had only 4 s of work. With long chunks, both left slots idle. A site now takes any
  job until it has a chunk for every slot.
- A turn expires after 15 s, so chunks that are stuck at one site do not keep a job from the others.

## The next limit

Stopping 1,000 queries, 64 at a time, took 11.3 s with one master. **With three it took 33 and 85 s, which misses the target of 10 s.** Their seven cores were shared with
the workers and other programs, and the leader was saturated at about 130 commits per second. A stop then waits 2 to 4 s behind the other queries' live views, and 0.4 s once most have ended.

With one master, a view costs the leader about 3 ms: a batch, a blob, a transaction and their replies. Views of 1,000 queries every 6 s thus take half of its core, and turns most of the rest. More
queries need several views in one blob and transaction, or commits in another process.

On 1,000 workers of 64 slots in open traffic, plans are a quarter of the samples at both levels, workers' telemetry a tenth of the leader's, and the scans of a flush over
all its workers 15% of a sub-master's. With 60 permanent queries, each has over 1/64 of the cluster, so none is confined, and both levels saturate.

## One site with 60 queries

| Change | Its own effect |
| --- | --- |
| A full site rarely plans concentrated jobs, and encodes a packet's chunks once | Plans fell from 13 to 3% of its samples, and encoding from 8 to 3%. |
| Job reports are spread over the ticks | The longest handling of a directive in 6 s fell from 37 to 47 ms to 19 to 35 ms. |

Pulls took 110 ms at p99, against 301 to 349 ms. **The target of 50 ms is missed.** The rest of the profile is flat: 280 heartbeats per second of about five jobs each, at 1.1 ms, and 50
samples per second. Workers would have to report fewer jobs, or a site would need several packetizers.
