# Failover at the design load

**Problem.** Earlier fault runs had one large query or many small ones. `benchmarks.loaded_failover` kills the leader
under 60 queries over 60 data sets of 20,000 files. No master answered within the client's 300 s. Each new leader
decoded 60 manifests and built 60 plans in as many threads, all of which compete with the event loop for the GIL.

**Fix.** A job now starts without its plan. Its ledger owns every possible chunk index except the saved ones, so
revocation, `stop` and the sites' holdings need no special case; only grants, credits and deliveries wait. Plans load
one at a time, the smallest first, in a small pool that registration shares. A separate table of "loading" jobs was not
built, since it would have repeated the revocation of saved chunks. The simulator found one mistake: a query without
chunks was never completed when its plan arrived late.

| On 4 cores, both changes together | Before | After, 3 failovers |
| --- | --- | --- |
| First answer | none in 300 s | 3.6 to 4.8 s |
| A new commit of every query | | 16.5 to 20.9 s |

A manifest takes 38 ms and a plan 66 to 94 ms on an idle core, so followers now build the plans in advance. The leader
sends them the keys every second. Polling the query records was rejected on paper: that prefix also holds the archive's IDs.

| On a shared 32-core machine, 3 failovers | First answer | A new commit of every query |
| --- | --- | --- |
| Release | 4.4, 4.2, 4.2 s | 19.6, 18.7, 18.4 s |
| Preloaded plans, and renewals with timestamps | 3.5, 3.8, 4.1 s | 4.7, 4.4, 5.6 s |
| Also handshakes during loading, with the new scheduler | 4.1, 3.5, 3.7 s | 4.5, 4.1, 4.2 s |

- **Timestamps.** If etcd's leader fails with the master, a follower can see the last renewal a second late, and counted
  the lease from then. A timestamp in the renewal key itself would be unsound, because a delayed renewal can overwrite a
  later one. So each has its own key. The gain was not measured apart.
- **Handshakes during loading, and overlapping reads of the fence,** with one shared data set: the median first batch
  arrived after 3.5 to 3.6 s instead of 3.8 to 4.0 s. In one of those four runs, one query's first batch took 9.9 s; that was not explained.
- **The lease stays at 3 s,** two thirds of the total, so that a leader survives a stall of 2 s.
- **Totals are not preloaded.** A small one is on every master's disk. A large one goes to one follower only and is
  replaced by each commit, so preloading would double the replication traffic.

**The same risk in merges.** Decoding and merging 2,000 small histograms is Python code. With 60 such merges submitted
together, a socket round trip on the event loop took (one run each):

| Threads | Median | Longest | All merges |
| --- | --- | --- | --- |
| 64, as before | 697 ms | 5.3 s | 15.9 s |
| 8, chosen so that large arrays still merge in parallel | 19 ms | 1.0 s | 14.2 s |
| 4 | 15 ms | 0.5 s | 15.9 s |
| 1 | 4 ms | 0.4 s | 15.1 s |

**At the limits,** a data set of 1,000,000 files and a query of 5,000,000 chunks, decoding the manifest in one call held
the GIL for 1.6 and 2.4 s of the 3 s lease. It is now decoded by record. The first probe missed this, probably because its
`gc` callback was Python code and so let the interpreter switch threads.

## Two failovers in a row on two cores

At 07f44f5, the fault test with TLS **violated P3 with a lag of 10.5 s** when all its nodes shared two cores. The leader was paused, and its
successor was killed 2.9 s after winning. That one first answered after 1.3 s, but made its first commit of the watched query only after
2.5 s, so the client waited for both elections.

The query had 17 commits. Blobs younger than 10 s are on two masters only, and a new leader read a query's blobs one after the other, each
missing one with a round trip. That fits the 1.2 s, but the logs do not prove it. Small blobs are now read eight at a time. Two leases of 3 s
still leave little of the 10 s when a second leader fails before its first answer.

**The test still failed on two cores.** Its one run at 6c2f691 lagged 10.1 s, with a single failover. The leader was killed 3.0 s into the commit
and delivery of a 20 MB view. The election took 3.1 s, the first small view 1.8 s more, and the large one another 2.2 s. We attributed that to the
lack of CPU time, without a profile. Both runs without TLS passed.

## The profile on two cores

Each thread's `schedstat` was sampled four times a second, and five runs also timed the leader's steps. The cores were 85 to 90% busy:
executors took 30% of that, workers 15%, masters 15%, the WAN emulator 10%, etcd 11%, sub-masters 8%, and the test's clients 5%.
Copies, checksums and encryption were not the cause. A total takes 0.01 to 0.04 s of CPU time to read and decode, and its view 0.04 to 0.05 s to build.

| Cause | Evidence | Fix | Its effect |
| --- | --- | --- | --- |
| Two leases in a row | The three largest lags followed a pause of the leader and a kill of its successor, and spent about 6.5 s on the leases. | Early takeover | From a kill to the first view: 3.6 to 4.8 s (once 8.7 s, with a partition) before, 1.0 to 3.8 s after |
| Views were built at nice 10 | One build took 3.4 s; the leader's bulk threads ran for 0.4 s and waited for 12 s. | Loads and builds have threads at normal priority. | Build: p95 1.5 and maximum 3.4 s before, 0.8 and 1.0 s after |
| A loading leader refused clients | They returned after the sites, whose batches then saturated the cores. | It holds view requests. | From a pause to the first view: 3.7 to 6.4 s before, 3.8 to 5.3 s after, which is within the noise |

**Early takeover.** A follower that has seen no renewal for 0.6 s calls the leader, and takes over if the connection is refused or reset. A
paused or silently partitioned leader keeps its 3 s. A shorter lease was not tried, since a leader must survive a stall of 2 s. A reset does
not prove a crash, and two leases at once would let saved chunks start later than 2.5 s after their commit. So the successor serves only reads,
which the fence protects, until the old lease has expired. Commits therefore resume little sooner. At first, a successor that restarted in those
2 s forgot the old lease. It now keeps the old term's timestamp keys until its own lease starts, and waits for a whole lease if it finds them after
a restart. A field in the leader's record would have changed a stored format. The review also found that a rejected handshake raised out of the
follower's election loop; it now counts as an answer.

**The cost of normal priority.** Beside four continuous builds on two cores, a short callback of the event loop took a median of 2.9 to 3.3 ms
instead of 1.5 to 2.0 ms, and a p99 of 11 to 12 ms instead of 8 to 9 ms. Merges and transfers stay at nice 10.

| Maximum lag of every run, two cores | Seconds |
| --- | --- |
| Before, TLS | 7.7, **10.5**, 6.8, 9.9, 6.0, 9.5 |
| The first two fixes, TLS | 7.7, 6.0, 6.1, 5.0, 4.5, 7.9 |
| Before, TLS, at the same time as the next row | 4.3, **10.8**, 3.0 |
| All three fixes, TLS | 4.1, 3.4, 2.6, 3.8, 4.2, 5.1 |
| 530c8f3, TLS | 3.8, 4.0, 3.2 |
| 530c8f3, without TLS | 4.5, 3.2, 3.9 |

Three runs went at a time, each on its own pair of cores. The load on the machine's other cores varied, so only the third and fourth rows
are directly comparable. A run's lag also depends on whether a commit is undelivered when the leader fails.

**What remains.** The 7.7 s in the second row followed a reboot of the leader while another etcd member was still a learner, and the 7.9 s a
reboot of all three masters. A master's start takes 1 to 3 s on saturated cores, etcd's quorum another 2 s, and loading the records up to 2 s.
No fix shortens those. The largest item in the WAN emulator's profile is the scan of `/proc/net/tcp` for each new etcd connection.
That scan later proved to cost etcd its quorum: it delayed each new connection by 1.05 s in the median and up to 4.6 s, and a run with five leader faults had 34 terms. A lookup of the one socket by sock_diag(7) takes 0.01 and up to 0.22 s.

## Quota checks

With 2,000 queries of one user, the quota and disk checks took 2.8 ms per submission. With running totals they take 2 microseconds. The
memory check still visits every admitted query, in 0.3 to 0.5 ms; running totals there would need hooks for plans and totals, and were not built.
