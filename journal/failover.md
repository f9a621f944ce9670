# Failover between two views

**Problem.** Losing the leader put views of a 20 MB result up to 7.9 s apart, against the brief's 5 s. `benchmarks.failover` splits that gap with the
masters' logs. All figures are from an otherwise idle 32-core machine, with simulated workers and emulated links of 40 ms and 1 Gbit/s.

| Stage, median seconds in each run | Before | After |
| --- | --- | --- |
| Between views, without a fault | 1.9 to 3.1 | 1.2 to 1.6 |
| Detection: killed; restarted with an empty disk; paused or cut off | 0.9 to 1.0; 3.0 to 3.1; 3.0 to 3.2 | 0.8 to 1.1; 0.9 to 1.1; 1.2 to 1.5 |
| Election | 0.07 | 0.07 |
| Loading the records | 0.4 to 0.5 | 0.4 to 0.6 |
| Reattachment: killed; otherwise | 1.7 to 2.1; 0.05 | 0.05 |
| First commit | 0.6 to 1.1 | 0.4 to 0.8 |
| Client | 0.1 | 0.1 |
| **Gap, 24 faults each** | **3.9 to 7.9** | **2.2 to 4.2** |

Each change acts on one stage, so the table gives its gain by itself.

## Changes

**No wait for the old lease** (reattachment). The wait protected one promise: no saved chunk starts later than 2.5 s after its commit. An old leader could renew a
site's lease while its successor saved that site's chunks. Now a site's lease ends 2.5 s after its leader *sent* its last successful renewal. That renewal
precedes the takeover in etcd's order, so the promise holds whenever the takeover happens. This removed the state that remembered an old lease across
restarts, and the leader that served only reads. A site that is cut off with its leader now stops after 2.5 s instead of 5.5 s. The price is that a site's usual
lease is about 0.3 s shorter.

**A restarted leader** (detection). A leader that returned at once with an empty disk answered the follower's probe, and so kept its whole lease. The answer now
has the last term that the process has proposed.

**A silent host** (detection).

| Option | Verdict |
| --- | --- |
| A lease of 1.5 s | Not built. A large decode has held the GIL for 1.6 and 2.4 s, and each successor would stall in the same way. |
| A TCP connection as the sign of life | Not built. The kernel accepts one for a paused process, and so does a proxy. |
| 1.2 s if the leader's etcd member is silent too, else 3 s | Chosen. etcd is another process, and answers the masters' announcements without a disk or a quorum, so no new message was needed. |

The proposal is conditional on the last renewal, so a stall of all members deposes nobody. No benchmark run had more elections than faults. A leader whose
Python process alone is paused still costs 3 s, which gives gaps of up to about 6 s. The probes now run during etcd's own election, which bounds the detection of a crash.

**Samples every 1.5 s** (between views). With views 3.3 s apart, even an instant detection would miss 5 s. It raises the samples of a watched 20 MB query from 6 to 13 MB/s, so it
applies only with several masters, and within 45 MB/s for all queries. A client now asks the other masters 1.5 s into a long poll instead of 3 s.

**Not built: totals in the followers' memory.** Reading and decoding one takes under 0.1 s. Followers have the plans, and their fork server is running.

## Many large queries: missed

With 15 watched queries, views are 3.3 s apart without a fault. The takeover adds 1.5 to 1.9 s, and a commit at least 0.5 s, so the query with the oldest view cannot
have a gap under 5.3 s. With three masters, the successor also has only one link for its copies: 300 MB take 2.4 s, and it must fetch the half of the totals that it lacks.

| Paused leader, three and five masters, six runs each | First commit, median | Longest gap |
| --- | --- | --- |
| The takeover above | 2.2 to 4.3 s | 7.5 to 10.7 s |
| No repair of running queries' large blobs for 5 s. Kept. | 1.8 to 2.5 s | 8.1 to 9.0 s |
| The same, measured again beside the next row; two runs were on a busy host | 2.2 to 6.4 s | 7.1 to 15.4 s |
| Also reads and writes in the order of the views' age. Removed. | 2.1 to 2.6 s | 7.5 to 9.4 s |

The order gained nothing on a quiet host. Probably the batches and the commit queue, which it did not order, decide who goes first; that was not traced. Its code is
in the commit "Let a new leader load and save the queries with the oldest views first". Only fewer bytes per view would reach 5 s.

With 60 queries, one run had gaps of 16.4 s for the median query and 22.4 s for the last, against 5.1 s without a fault. The takeover took 2.1 s, and the first commit a median of
11.4 s more: 1.2 GB need 9.6 s on the one remaining link. Two earlier attempts with chunks of 1 s and unbounded waits did not end within 130 and 220 s; why is unknown.

## The long history

Seed 5, with sites of 14, 2 and 2 workers, ran for 4 of its 12 rounds on an idle machine: 86 faults, 12 drains and 3,080 views, no violation, and a lag of at most 3.6 s by the
strict rule. The longest wait for a 20 MB view was 8.7 s. One round with six workers on three cores, at a load of 60, **violated `lag` 21 times, by up to 57 s**. No view was wrong,
and each of its nine changes of the leader followed a fault.

## Other gaps over 5 s

Seeded fault schedules on three cores of a loaded machine gave these causes.

| Cause | Gap | Remedy |
| --- | --- | --- |
| Two of three masters down or rejoining | 5.6 to 7.1 s | [Five masters](five-masters.md) |
| The leader's site on a link of 40 Mbit/s | 10.8 s | None: 22 MB take 4.3 s into the leader, and as long to a follower. |
| Only the leader's Python process paused | Up to 7 s | None; see above. |
| A new large query starts no chunk for 3 s, apparently while shorter ones have the slots | 5.3 to 6.7 s to its first view | [Promoting the starved job](short-queries-under-load.md#a-large-query-behind-short-ones); measured only in virtual time |
| Merge processes killed or cold, while other tests used the same cores | 5.9 to 8.4 s | None. A shorter run of that schedule on eight cores had no gap over 4.7 s. |
