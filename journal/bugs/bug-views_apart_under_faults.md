# Views were over 5 s apart after one fault

- **Found by:** an independent model whose checked histories had views 5 to 9.9 s apart, under up to three faults at once.
- **Measured** in the simulator, with one lasting fault at seven phases. The longest gap between commits that add events:

| Fault | Small result | 20 MB result |
| --- | --- | --- |
| None, or a worker is killed | 1.0 s | 3.4 s |
| A sub-master is killed, paused or cut off | 1.0 s | 5.6 s; now 3.5 s |
| The leader is killed or paused | 4.2 s | 6.9 s |

- **Cause:** A sample could be ordered from a site that had fallen silent, and the next one waited for its own interval.
- **Fix:** No sample is ordered from a site that has missed its heartbeat, and a pending one is replaced at once.
- **Test:** `test_views_of_a_large_result_are_at_most_five_seconds_apart_when_a_site_falls_silent`

## Across a failover: open

A failover adds the 3 s lease, the election and the new leader's load to the time since the last view. More frequent samples
were tried. The real cluster had three sites 40 ms apart, TLS, one worker each, and one query with a 20 MB result.

| Interval between samples (s) | Traffic per query (MB/s) | Simulator: longest gap, 7 phases (s) | Real: two pauses (s) | Real: two kills (s) |
| --- | --- | --- | --- | --- |
| 3.4, as now | 6 | 6.9 | 4.9, 6.7 | 6.0, 5.2 |
| 1.4 | 14 | 5.3 | | |
| 1.0 | 20 | 4.8 | 5.2, 5.4 | 4.7, 4.9 |

So more than three times the traffic and the merges at the leader still miss 5 s on the smallest real cluster, and the change
was not kept. Such a rate would satisfy only the simulator's test. A shorter lease ends the terms of busy leaders, which must
survive a stall of 2 s. P3's 10 s hold.

No design without more samples can do better. A leader may pause just before a commit, so the gap is the interval between samples,
plus the 3 s in which a pause cannot be told from a busy leader, plus the time in which the successor loads the total and commits
a batch. The real runs with an interval of 1.0 s put that last part at over 1 s. Batches that wait at the sites would shorten only
that part, and today's interval and the lease alone are 6.4 s. The interval would have to be under 1 s for every large query at all times,
which is over 20 MB/s per query into the one master whose overload the hierarchy exists to prevent.

Later, [an early takeover](../failover.md) and [a detector on the leader's host](../takeover.md) fixed it for a leader that is killed, paused or hung. It stays open for one that keeps its whole lease.

- **Tests:** `test_views_of_a_large_result_are_at_most_five_seconds_apart_across_a_failover`, and the strict expected failure `test_views_are_at_most_five_seconds_apart_if_the_leader_keeps_its_whole_lease`
