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

**The test still fails on two cores.** Its one run at 6c2f691 lagged 10.1 s, with a single failover. The leader was killed 3.0 s into the commit
and delivery of a 20 MB view. The election took 3.1 s, the first small view 1.8 s more, and the large one another 2.2 s. We attribute that to the
lack of CPU time, without a profile. Both runs without TLS passed.
