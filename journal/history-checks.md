# Checking recorded histories

The simulator shares the servers' code and replaces the network, disks, executors and etcd. The promises also needed a
check from outside, on real processes, written without a part in the system. docs/internals/fault-testing.md has the rules.

## Runs

"Lag" is the maximum that the `lag` rule counts, and in brackets the maximum including partitions. The one-machine runs
shared 32 cores with other jobs, at load averages of 30 to 65. No seed, workload or limit was changed to obtain a pass.

| Commit | Run | Faults | Queries | Views | Chunks saved / started | Lag (s) | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before a0a7bf4 | 3 sites, seed 1 | 17 | 41 | 827 | 2,951 / 3,358 | 2.1 (2.7) | 0 |
| a0a7bf4 | 4 sites, seed 2 | 85 | 191 | 3,643 | 19,429 / 23,008 | 9.2 (9.2) | 0 |
| d12786c | 6 sites, TLS on loopback, no delay | 30 | 66 | 1,342 | 10,156 / 11,914 | 0.9 (3.4) | 0 |
| c7ac30f | 6 sites, seed 3 | 204 | 417 | 8,470 | 63,860 / 74,900 | 8.8 (10.9) | 0 |
| 7087255 | 22 machines, seed 1 | 229 | 397 | 7,122 | 61,700 / 73,090 | 5.1 (10.3) | 0 |
| 9a9f320 | 6 sites, seed 4 | 34 | 73 | 1,114 | 10,456 / 12,337 | 3.5 (4.1) | 0 |
| a31e846 | 6 sites, TLS on loopback, no delay | 36 | 71 | 1,434 | 10,550 / 12,400 | 3.8 (3.8) | 0 |
| 6b93eea | 22 machines, seed 1 | 228 | 414 | 7,332 | 63,203 / 74,869 | 3.6 (8.3) | 0 |
| be7fa5c | 6 sites, seed 1 | 51 | 102 | 1,591 | 16,430 / 19,144 | 3.6 (4.1) | 0 |

The pytest version passed on 2 cores at a0a7bf4 and 97819ec, in 117 and 123 s. In no run of the table did a chunk start
after its save at all, so the 2.5 s that the `redone` rule allows were never used.

The 22 virtual machines were three masters, six sub-masters, twelve workers and a client, in six sites with 40 ms round
trips between them, with TLS, for 13 minutes. The faults were 35 each of kill, pause, empty disk, old disk and a file
system filled to `ENOSPC` (5 on masters, 10 on sub-masters, 20 on workers); 35 power losses that dropped unsynced writes,
on every role; 12 partitions, one of them one-way; the leader's whole site, killed five times and once without power for
15 s; and all three masters without power at once. Of the final commits, 299 were complete, 141 stopped, 48 cancelled and
26 incomplete. The compressed history took 0.3 MB.

A model that wrote neither the system nor the original checker repeated that run at 6b93eea, with the
[extended checker](#extension-to-the-documented-promises). The node faults' schedule started 29 s late by accident, so its
first faults came back to back, and one of the five full disks on masters was skipped. Of the final commits, 326 were
complete, 142 stopped, 41 cancelled and 21 incomplete. The longest query took 39 s. No daemon exited by itself. Two
scheduling fixes, 20a791f and be7fa5c, are later than this run.

## Extension to the documented promises

| Promise | Rule | At 6b93eea |
| --- | --- | --- |
| Event counts by data set and by site agree with the coverage; only an incomplete view has missing ranges | `ranges` | Held |
| A failed registration changes nothing | `registration` | Held for all 17 |
| A query processes only its own files, and stops when it ends | `execution` | The last chunk started 0.9 s after a final commit |
| A site that is cut off stops starting chunks | `execution` | The last one started after 4.1 s |
| `committed_at` is not later than the response | `evidence` | Held |

The docs had promised 2.5 s for a site that is cut off. The logs of 7087255 had starts after 3.6 and 5.2 s, both with the
leader inside the site, where it renews leases until its own 3 s lease ends. The statement was wrong, and now says 5.5 s
for that case. The rule allows 5.5 s at every site, since a history does not record where the leader is. It does not check
that nothing is shown while two masters are down, because a node fault's interval is longer than its outage.

## Findings

- **A planted bug is caught.** With the commits of running queries published but not stored, one round gave 98
  `immutability`, 27 `regression` and 8 `redone` violations.
- **One unavailable blob stopped the whole cluster** (c7ac30f). The first version of that planted bug left garbage
  collection on, so a running query named a blob that no master had. Each leader resigned when it loaded that query, 175
  terms in a row, and no other query ran. The recovery from two lost disks can produce the same state. No unmodified run
  reached it. The committer now suspends such a query alone.
- **The 9.2 s lag was a double fault.** The driver killed the leader 0.1 s after another master had restarted with an old
  disk, before its etcd member had rejoined. There was no quorum until the leader returned 6.5 s later. A fault ends, for
  the checker, when its node accepts connections, so this time counts as lag. The rule is stricter than the failure model
  here, and another seed may exceed 10 s for this reason alone.
- **A power loss corrupted 62 blobs of one master** (6b93eea). All date from before the snapshot that an `old_disk` fault
  had restored there, which the driver copies without fsync; that is the likely cause. The master detected each on reading
  it, and the audit found every result. Until then they counted as copies, since unread blobs are not verified.
- **`RLIMIT_FSIZE` is harsher than a full disk.** etcd then exits although the disk has free space, and a member was seen
  to rejoin as a learner afterwards. A small tmpfs would be exact, but needs the privilege to mount.

## Options

| Problem | Rejected | Chosen |
| --- | --- | --- |
| Evidence of 20 MB views | Storing them: 10 GB for the 482 distinct ones of one run. Only linear checksums: they cannot show equality bit for bit. | A hash of each output. The large histogram repeats 64 bins in a fixed random order, so its exact value costs one gather. |
| Exactness without the files, at full size | Generating 20,000 files on the checking machine: over 40 CPU minutes | A signature computed from `event` numbers alone, beside the per-file checksums |
| Ranges of 20,000 files | JSON lists: about 1 MB per view | A compressed count per file index, at most 5 kB, which keeps a range listed twice visible |
| Lag under frequent faults | The longest interval without a partition, used in the first run. With a sub-master fault every 11 s, almost no interval could reach 10 s. | The sum of all such intervals |
| Regression | Watching only: a `Query` handle discards older views, and so hides a stale leader | Also a new handle for every attachment, and real-time order across all clients |

A synthetic history of full size (20,000 files, 2,500 views, a million execution records) takes 10 MB without the
execution records, and 30 s and 280 MB to check. The full-size workload was rehearsed on 4 workers and 40 files.

The first deployed rehearsal started its faults on a timer, before the data sets were registered, and failed in set-up.
The recorder now prints when faults may begin.

## Independent check of the recorder's changes

A model that wrote neither compared e58ac56 with a0a7bf4. No rule, limit, seed or workload differs.

| Change | Verdict |
| --- | --- |
| `record_audit` returns when a request fails | As strict. A failed audit violates `error`, even after a successful one, and a query that it did not reach violates `durability`. |
| Watching uses `wait_for_view` | As strict. It is the call that `iter_views` loops over, and it returns more commits. A failed query violates `status`. |

## Reboots, and a run that lost its quorum

A model that wrote none of the system repeated the check after the scheduler and admission changes, and added a last phase in
which one, two and three masters reboot under load. These runs shared nine cores with each other.

| Commit | Run | Faults | Queries | Views | Lag (s) | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| cafa5e7 | 6 sites, TLS on loopback, no delay | 39 | 68 | 1,401 | 2.8 (2.8) | 0 |
| cafa5e7 | 6 sites, seed 1, 12 rounds | | | | | **No leader from round 9 on** |
| before 407fd17 | 3 sites, seed 1, with reboots | 23 | 45 | 669 | 3.5 (4.0) | 0 |
| before 407fd17 | 3 sites, only reboots, 0.2 to 5 s apart | 59 | 49 | 529 | 9.1 (11.7) | 0 |
| 407fd17 | 6 sites, TLS on loopback, no delay | 42 | 78 | 1,537 | 3.8 (3.8) | 0 |

In the failed run, a master refused writes for 2.2 s and then replaced its intact etcd member with a learner. Its log could
not be written either, so the cause is inferred: three exits of etcd with free disk space counted as corruption. The earlier
finding on `RLIMIT_FSIZE` had seen this rejoin and treated it as harmless. Another master lost its disk 3.5 s later, before
the promotion, which left one of two voters, and only a forced recovery could have continued. An exit now counts only if a
probe write succeeds. The [repetition](#repetition-at-899032c) passed. Every rejoin has the same window, including the one that
follows the reboot of a single master.

## 995 machines

Commit 05e1833, after a rehearsal with 12 workers on one machine. Five of 1,000 machines were lost before the load began, and
neighbours took their files. The heavy query (540 scales, 20 MB result, 20,000 files) ended complete after 445 s: it was sized to
fit the machine time available, and is shorter than the planned 10 minutes. Beside it ran 118 queries of four other users.

Faults: 40 workers killed for 20 s; one machine lost for good, unplanned; one disk at 1 MiB/s; one site's executors paused for
95% of 100 s; a sub-master cut off for about 40 s; a power loss of the leader.

The checker found **no violation** in 2,828 views. The worst lag was 3.8 s, and no chunk started after it was saved. Two things
weaken that check. The lost machine took its execution log with it, so the check ran with `--no-all-logs`, and 333 of 139,225 saved
chunks have no logged start. Its time of loss is known only within 290 s, and the fault record has the earliest possible time. It
held sole replicas, and 19 attempts ended `incomplete`.

Queries of 100 files took 3.6 s at the median and 8.3 s at p95, behind chunks of 17 s.

## 610 machines

Commit 407fd17, with 600 workers. The heavy query (440 scales) ended complete after 630 s, beside 186 other queries. A model that
did not run it checked the record.

Faults: 25 workers killed for 20 s; one disk at 1 MiB/s; one site's executors paused for 95% of 100 s; a sub-master cut off for about
40 s; a power loss and emulated reboot of the leader. The pause has no fault record, so it excuses nothing.

One machine was lost with its execution log after the load had ended. With `--no-all-logs` there is **no violation** in 4,591 views.
Without it there are **51 `evidence` violations**, one per query: 1,276 of 212,632 saved chunks have no logged start. They are
plausibly that worker's alone, but this is not proven:

- The other 599 logs are present.
- The lost worker holds a replica of 197 of these chunks, and no other worker of more than 22. A third of an average worker's chunks
  are on its own disk, so a second lost log would show. All but 35 have a replica at its site.
- Against it, that worker must have been the fastest of all. The median worker was alone in starting 323 saved chunks, and the
  fastest 1,030. For the heavy query, 96 chunks have no start, while the median worker started 34 and the fastest 76.

The worst lag was 7.0 s, for the heavy query at the leader's power loss; no other exceeded 3 s. None of the 235,625 logged starts
followed its chunk's save. Five attempts over unreplicated files ended `incomplete`, with one to three chunks missing. Queries of
100 files that were not stopped took 3.3 s at the median and 7.4 s at p95.

32 of 130 registrations failed, since a registration needs every storage root. The `error` rule was too weak here: any fault excused
a failure, and the slow disk lasted 522 s. A worker's slow disk no longer counts. The result is the same, and each of the 32 messages
names a root or site that had a fault at that time.

## Repetition at 899032c

| Run | Faults | Queries | Views | Chunks saved / started | Lag (s) | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 6 sites, seed 1, 12 rounds | 210 | 423 | 6,381 | 63,278 / 73,146 | 8.3 (11.8) | 0 |
| 22 machines, seed 1 | 227 | 355 | 6,515 | 53,809 / 64,233 | **10.08** (12.5) | 0 |

The first is the run that had lost its quorum at cafa5e7. An attempt at bb951a1 was killed by accident within three minutes, without
a result. In neither run of the table did a chunk start after its save.

**The lag of 10.08 s exceeds the limit of 10 s, and passed only by the clock tolerance of 0.1 s.** Two masters rebooted in succession:

| Time (s) | Event |
| --- | --- |
| 0.0 | A commit of a query with a 20 MB result |
| 0.2 | The leader loses power, before the client has that view. |
| 2.5 | It listens again, which ends its fault for the checker. Its etcd member has yet to rejoin. |
| 3.5 | A second master loses power, and etcd has no quorum. |
| 6.3 | That master listens again. |
| 11.8 | The third master leads. |
| 12.5 | The client receives a view. Of this wait, 2.4 s coincide with a sub-master fault and do not count. |

Another query lagged 9.9 s in the same interval; elsewhere the maximum was 5.7 s. The same seed gave 3.6 s at 6b93eea, where a
rebooted master could vote without a rejoin, so this is probably the cost of treating its disk as a copy. The logs do not show how the
5.5 s after the second restart divide between admission and the two elections. It is not fixed.

The test's boot script called a helper with an outdated signature, and was corrected during the run. The loss of all three masters
therefore lasted 47 s instead of 2 s, and one had already been down for 35 s. Every client waited, and views resumed within 5 s of
the restart. The later power losses began late, and the last two, which the table does not count, came after the load. No daemon
exited by itself.

## A stalled response from etcd

A 22-machine run at abd2c82 (216 faults, 485 queries, 7,664 views) **violated P3 with a lag of 34.5 s**. The leader lost
power and led again 2.8 s later, and another master lost power 0.5 s after that. The first answer came 31.2 s later, in the
same term. That matches the 30 s that the etcd client allowed for the body of a response: the leader was probably loading
its queries from the second master, while its renewals went through another member. Mock servers reproduce the stall. The
run was the first with megabytes of query records. The timeout now applies to each silence, and is 1 to 4 s.

## Repetition at 19d93b4

A model that wrote none of the system repeated that run once after the fix, with the same seed, limits and workload.

| Run | Faults | Queries | Views | Chunks saved / started | Lag (s) | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 22 machines, seed 1 | 225 | 511 | 8,316 | 77,136 / 89,216 | 6.0 (10.2) | 0 |

The largest lag, 6.02 s, preceded every fault: it was in the first query with a 20 MB result, and the logs show no cause. No chunk
started after its save, no node logged a traceback, and no daemon exited by itself. Unlike at abd2c82, the partitions had an
`isolation_interval`, so the `execution` rule checked them: the last chunk started 4.0 s after its site was cut off.

The sequence that had failed ran twice. The leader loses power and leads again, and then another master loses power:

| Second power loss, after the leader listens (s) | After it leads (s) | Largest lag (s) | Longest wait for a view (s) |
| --- | --- | --- | --- |
| 0.8 | 0.4 | 0.75 | 7.5 |
| 1.1 | 0.6 | 5.99 | 6.3 |

The logs do not show whether either loss interrupted a response from etcd, so this run alone does not prove that the new timeout works.

The first of these sequences began 104 s late. The last 8 of the 35 random power losses therefore came after the load, and the first
table does not count them. To save machine time, the audit used four concurrent clients; it read all 511 queries, with 13 archive
segments on each master.

## A registration that failed and existed

A run on one machine at 80c4aaa **violated the `registration` rule.** The leader of term 41 stored a data set, and the client
got no response. It repeated the request in term 42, whose scan met an unreachable root and raised `RegistrationError`. The
defect was as old as the catalog: a repeated registration was assumed to be harmless.

The first fix, ca09571, stored a request ID in the data set's entry. An independent check showed that any later change erased
that ID, so a retry could still overwrite another client's registration or restore a deleted data set. Since 2a86fde, the results
of the last 1,000 requests have their own keys. That check's reproduction now passes, except for a call that joined another
call's scan: only the first call's ID is stored.

Each commit ran once, with seed 1 and 210 faults:

| Commit | Queries | Views | Registrations | Lag (s) | Violations |
| --- | --- | --- | --- | --- | --- |
| 80c4aaa | 387 | 6,028 | 119 | 4.9 (10.6) | 1 |
| ca09571 | 491 | 7,277 | 138 | 6.6 (9.0) | 0 |
| 2a86fde | 507 | 7,404 | 150 | 5.7 (7.9) | 0 |

These sites have two workers, so they issue no [provisional packets](short-queries.md). A model that wrote none of the change ran
715 queries on one-worker sites under 94 kills and pauses, with no violation in 2,347 views. It did not check the lag. About 5% of
the simulator's seeds issue such packets.

## Epochs, derived data and the long workload

Two runs on one machine preceded this section's changes to the checker:

| Commit | Faults | Views | Violations | Simulator |
| --- | --- | --- | --- | --- |
| 9c28dfa | 142 | 6,174 | 0 | |
| 7d8e3c0 | | 5,344 | 0 | 8,000 seeds |

A model that wrote no product code then listed the promises that the checker could not see:

| Promise | Before | Now |
| --- | --- | --- |
| A result of 20 MB at full size is exact | Linear checksums, within 0.01 | Bit for bit |
| Epochs and the second reduce stage keep P1 to P3 | Sites of two workers; queries of seconds | The long workload; `--first-site-size 14` |
| A split chunk counts once, and `view.splits` reproduces it | No chunk was split | Chunks that exceed the memory; `contents` per part |
| A `sample` is reproducible, and estimates scale | Unchecked | `sample` |
| A friend's rows belong to their events | Unchecked | Each complete friend is read back |
| Derived data is as durable as a result | Downloaded only when written | Downloaded again in the audit |
| Private until shared; replaced only by rule | Unchecked under faults | `privacy`, `replacement` |
| A drained node can restart | Unchecked under faults | A `drain` fault on each role; no start on a drained worker |

Still unchecked in histories: shares and quotas, that a drain or a `stop()` saves every finished chunk (the execution log has no
end times), and friends in the audit. The interval between live views is reported, but has no rule.

The long query must last ten minutes on machines that are paid by the minute and differ in speed by a factor of 2. A fixed amount of
work had missed that once (445 s on 995 machines). Its chunks now spin for 5 s each until a given time, and then cost only their
fill. The price is that the chunks left at that time, about half of them under faults, end within seconds: the run tests exactness
and liveness, and says nothing about throughput.

All runs used TLS, and shared 32 cores with other jobs at load averages of 30 to 70. Each ran once.

| Commit | Run | Faults | Queries | Views | Lag (s) | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| before 94a24e8 | Long, 3 sites, seed 1 | 23 | 109 | 1,306 | 6.7 (6.7) | 6 exceptions of the new audit code |
| before c8f4981 | Long, 3 sites, seed 2 | 42 | 168 | 2,271 | **13.3** (13.3) | 3 of `lag` |
| about c8f4981 | Long, 34 machines, 110 s | 17 | 119 | 8,574 | 1.0 (1.0) | 0 |
| 492529d | Long, sites of 14, 2 and 2, seed 3 | | | 2,767 | 9.4 (16.2) | The driver called a renamed method; no audit |
| 11a9702 | The same, with 15 drains | 106 | 423 | 6,476 | 6.4 (10.4) | 0 |
| 4472c53 | Long, sites of 14 and 2, only worker faults, two at a time | 60 | 283 | 3,555 | 3.9 (3.9) | **3 of `derived`**, and their retries as `error` |
| 6ef7fed | Long, sites of 14, 2 and 2, seed 5, 14 drains | 94 | 370 | 4,643 | 7.9 (11.1) | **1 of `error`** |

No view was wrong in any of them, and no chunk started after its save.

- **The lag of 13.3 s had two masters down.** One returned with an old disk, and the leader was killed 0.5 s later. The first one's
  log shows that it rejoined etcd only after the second had returned and the stall was over. P3 exempts this; the rule, which cannot
  see an admission, was left as strict as it is.
- **Three skims lost both copies.** The disks of their two holders were erased 4.6 s apart, the second 1.3 s before the first worker
  listened again. Two copies cannot survive that, and downloads failed with both paths. The guarantees had not named this case. That
  run interrupted 13 rounds at the site of 14 workers.
- **A drain was refused after a failover.** 1.8 s after an election, draining a sub-master without a fault raised `NotFoundError`,
  probably because it had not attached to the new leader yet. That ended the driver before the reboots, so the audit ran after a
  restart of the whole cluster. It loses nothing, and was not fixed at 6ef7fed.
- **The rehearsal on 34 machines** erased one worker's event files at each site for good, so 68 attempts rightly ended `incomplete`.
  These six faults had no record, and their times were inferred from the workers' logs. To die within an epoch, a worker killed itself
  when it both sent and received 10 MB/s; the sub-masters' logs show the aborted rounds.
- **Using only the documentation** found no leak or wrong result in about 45 calls, and two defects. Another user's data set named
  `A/hi` made user A's skim `hi` ambiguous under both of its names. Draining the last worker waited without a message.
  Both are fixed.

### Seeds

Before the freeze, 11,700 seeds of all three ranges ran at 94a24e8, 626d860 and f28cfdc. One failed: in seed 5429 a run was evicted
five times in a row beside a suspended one of the same user, because the halving of an evicted run's weight was applied twice and
ranked holders by the size of their discount. 49861af fixed it, and the seed is a regression test.

## 490 machines: no result

A run of 600 s under faults on 490 machines (480 workers) was made at 6ef7fed. Its records were lost before they were checked, so
**it shows nothing about the promises.**

## 31 machines and one machine at aa02ef6

A model that wrote no product code recorded and checked both runs of the long workload. Each ran once, with TLS and the default limits.

| Run | Faults | Queries | Views | Chunks saved / started | Lag (s) | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 31 machines, sites of 14, 5 and 5 workers, seed 1 | 48 | 517 | 5,655 | 47,195 / 48,455 | 4.1 (4.1) | 0 |
| One machine, sites of 14, 2 and 2, seed 5, 15 drains | 106 | 358 | 5,213 | 24,101 / 26,475 | **12.1** (17.2) | **2 of `lag`** |

No view was wrong, no chunk started after its save, and every saved chunk has a logged start.

### 31 machines

Workers had one core; sub-masters and masters had two, on their own machines. Sites were emulated 40 ms and 1 Gbit/s apart. The
query with the 20 MB result ended complete after 629 s.

| Target | Faults |
| --- | --- |
| Workers | 8 kills just after a chunk's start, and 15 while sending and receiving shards, judged by the traffic. 7 of these 23 returned without state or indexes, but with their event files. 3 power losses; a pause of 12 s; a disk at 1 MiB/s for 180 s. |
| Sub-masters | Cut off for 31 and 25 s, and in one direction for 15 s; 2 power losses; a disk at 5 MiB/s for 60 s |
| Sites | One at 200 ms and 50 Mbit/s for 62 s; one cut off for 25 s |
| Masters | 6 power losses, 5 of them of the leader. Another led after 3.0 to 3.5 s. |
| All nodes | One power loss before the audit, recorded as 6 faults |

The sub-masters logged 28 aborted rounds. Four attempts over unreplicated files rightly ended `incomplete`, and their queries completed
when resumed. 18 registrations failed during faults and changed nothing. The longest wait for the next 20 MB view, with all sites
reachable, was 10.7 s (12.7 s on one machine). No promise bounds that wait, but its target is 5 s.

This run had no drains, old or full disks, or empty disks of masters and sub-masters; only the run on one machine had those. It says
nothing about hundreds of machines.

### One machine

The machine also ran other jobs, at load averages of 30 to 85. The `NotFoundError` of 6ef7fed did not recur. One drain of a sub-master
began without a leader and succeeded across three elections.

**Both `lag` violations are one stall, in which only one master could vote.** Seconds are relative to the commits that lagged:

| Seconds | Event |
| --- | --- |
| -10.9 | master-2 listens again, with an empty disk. Its fault record ends. |
| -7.2 | It rejoins etcd as a learner. |
| -5.8 to -0.6 | Its site is cut off. At 0.1, its log still calls it a learner. |
| 0 to 6.1 | The disk of the leader, master-1, is full. master-0 reaches no quorum. |
| 9.7 | master-1 leads again. |
| 12.3 | The short query's view arrives. The leader's site is killed. |
| 17.2 | The long query's view arrives from the next leader. |

Without the 6.1 s of the full disk, the rule would count 6.2 s. P3 exempts the time in which two masters are down, so this is within the promise
only if a master that has not caught up counts as down. The lag of 13.3 s before c8f4981 had the same cause. The rule was left as it is,
and the run was not repeated. A master does not log its promotion, so its logs give only a lower bound for its time as a learner.

## 22 machines at 6c2f691

A model that wrote no product code ran the long workload once, for 145 s, on sites of 7, 4 and 4 one-core workers, with two sites
emulated 40 ms from the masters. It found **no violation** in 142 queries and 1,786 views; 11,029 chunks were saved of 11,644 started,
and the lag was at most 0.5 s in 50 samples. The faults began 70 s into the load: 5 worker kills, one with a return without state; a
sub-master cut off for 20 s, whose workers started chunks both during and after the partition; a power loss of the leader; and the other
two sub-masters cut off for 20 s, of which only 8 s were under load. Two more worker kills and a power loss of all masters preceded the audit. One
attempt rightly ended `incomplete`, while the only replica of a file was down for 16 s. No fault made all workers change sites at once,
so the case that 6c2f691 fixes is covered by simulator seed 39882, not by this run.

## 490 machines at 69d71a2

A model that wrote no product code checked one run of the long workload, of 240 s, on 6 sites of 80 one-core workers. Sites were emulated
40 ms and 1 Gbit/s apart, with a master at each of three. The hosts were noisy. It found **no violation** in 218 queries and 3,624 views;
450,952 chunks were saved of 475,928 started, and the lag was at most 2.5 s, partition included. The query with the 20 MB result completed
after 247 s, with 57,983 starts for 57,600 chunks. No log has a traceback, and only the leader's power losses caused elections.

The 66 faults were 56 worker kills (38 while sending shards, judged by the traffic; 4 with an empty disk), a worker's power loss, a slow
disk, a slow site, a sub-master cut off for 34 to 51 s, a power loss of each master in turn (once the leader), and one of all three before
the audit. No site was cut off and no node paused. Ten attempts rightly ended `incomplete`; 18 registrations failed during faults.

| Delay that no rule bounds | Cause |
| --- | --- |
| Three skims completed 22 to 29 s after their last chunk was saved. | The second copy of a part is on the next worker by name, and the kills hit consecutive workers. A publication waits for `unavailable_timeout` before it recomputes such a part. The logs confirm this for one skim, whose workers returned first. The other two also overlapped the partition. Downloads of stopped skims took up to 63 s, probably for the same kills. |
| The 20 MB view stalled for 12.8 s when the leader lost power. | Another master led after 3.0 s, received a batch after 5.6 s, and committed after 10.0 s. The logs do not explain the last step. |
| One site saved nothing of the long query for 21 s. | A kill aborted one round. The next timed out on a very slow worker that had come from the partitioned sub-master. |

### The reference excluded the upper edge

A rehearsal with 18,000 files gave 103 `contents` violations. Three chunks have a muon with a `Muon_pt` of exactly 128, which a `hist` axis
without an overflow bin counts in its last bin, as `numpy.histogram` does. The reference dropped it. A model that did not write the
correction reviewed it: the comparison is still bit for bit, and a new test against both libraries fails with the old reference.

## 490 machines at cfeec5f: P2 violated

The same 6 sites of 80 workers ran the long workload once, for 620 s. More than 500 machines were not available. A model that wrote no
product code found **393 violations of `redone`**, in 5 queries, and none of another rule, in 513 queries and 9,916 views. 958,008 chunks
were saved of 981,182 started, and the lag was at most 2.6 s. The query with the 20 MB result completed after 630 s, with at most 13.4 s
between its views while all sites were reachable. No log has a traceback.

| Target | Faults, 169 in all |
| --- | --- |
| Workers | 154 kills (72 while sending shards, judged by the traffic; 12 with an empty disk); a power loss; a slow disk |
| Sub-masters | One cut off for at most 46 s; a power loss |
| Sites | One slow; one cut off for at most 42 s |
| Masters | 6 power losses, 5 of them of the leader; one of all three before the audit |

After a leader's power loss, another master led within 1.0 to 1.2 s, and first committed after 3.0 to 3.4 s. 56 registrations failed during
faults and changed nothing; only 12 succeeded, those of the setup included. The masters logged 11,384 lines about unreachable roots whose
derived files they could not list.

**Publications recomputed derived parts that were only temporarily unreachable.** 1da20b9 did so after 10 s, in response to the slow skims
at 69d71a2. The outputs stayed correct, but P2 says that saved chunks are not redone.

| Starts after the save | Circumstances |
| --- | --- |
| 383 | A friend and a skim, 20 to 25 s into the site's partition |
| 7 | Two skims, while the worker that had first run the chunk was killed |
| 3 | Two friends, 2 to 7 s after both holders of the part listened again |

5312fcd reverts 1da20b9 and gives each file [its own deadline](derived-life-cycle.md). The rule was not changed.

## 34 machines at bfaf182

The same plan ran once more, on 6 sites of 4 workers. A model that wrote no product code found **no violation** in 514 queries and 7,062
views. 47,299 chunks were saved of 49,938 started, and the lag was at most 2.0 s. Eight chunks started after their save, on one worker and
within 0.5 s, which the lease allows. The query with the 20 MB result completed after 628 s, with at most 14.3 s between its views while
all sites were reachable. No log has a traceback. 22 attempts rightly ended `incomplete`; 46 registrations failed during faults.

The 65 faults were 50 worker kills (25 while sending shards, judged by the traffic; 10 with an empty disk) and the other 15 of the table
above. Three of the six single power losses hit the leader, and another master led within 1.0 to 1.7 s. The site that was cut off held
the leader.

**This run does not confirm 5312fcd.** No publication took over 8.5 s, so none reached the 10 s after which cfeec5f recomputed parts. In the
skim and friend queries, no publication overlapped an outage of both a part's writer and the next worker by name; the same search finds
such an overlap for all five violating queries of cfeec5f. The closest case is a skim that was published in 3.5 s while a sub-master was
cut off and relayed calls to its four workers failed. The fix has a unit test in `tests/unit/test_publication.py`, but the run on
490 machines was not repeated.

## Repetition of the runs that preceded the rewording of P3

All on four cores of a machine whose load average was 90 to 300, so the lags say little about dedicated machines.

| Run | Outcome |
| --- | --- |
| Long, 3 sites, seed 2, at a6d9509 | 46 faults, 266 queries, 4,880 views. No view was wrong. **64 violations of the strict `lag` rule, up to 24.9 s.** The ten that the report lists follow a second master's fault during a rejoin, or reboots of two or three masters: the known stalls. The others were not examined. |
| Long, sites of 14, 2 and 2, seed 5 | Abandoned unchecked: the starved cluster reached 14 of 106 faults in 11 minutes. |
| 22 machines, seed 1 | Not repeated. |

The first run also had 4,321 false violations. Samples now take parts of clusters, while the checker still expected whole
chunks, and no test runs the long workload. It now checks sampled queries by event, and their outputs bit for bit.

The run with seed 5 was then made twice more, each time beside other work.

| Run | Outcome |
| --- | --- |
| Five cores, at d09e19a | Abandoned unchecked after 25 minutes. The WAN emulator starved, and leaders lost their terms every 15 s. |
| 22 cores, at b25371a | **Failed.** 203 faults, 30 drains, 1,236 queries, 13,257 views; none was wrong, and no saved chunk ran again. [A drain's error](bugs/bug-drain_of_paused_submaster_not_found.md) ended the run before its reboots and audit. **25 violations of `lag`, up to 14.7 s.** |

The report lists ten of the 25. Nine belong to two full disks of a master just after another had returned with an empty or old one:
[the known stall](bugs/bug-master_fault_during_rejoin_stalls_cluster.md). One, of 11.2 s, fell during two drains and is unexplained.

Further runs had 22 cores to themselves. No view was wrong in any, and no saved chunk ran again.

| Commit | Outcome |
| --- | --- |
| bba71e8 | Ran to its end, with 246 faults, 36 drains and 11,930 views. **Failed** `lag` once, at 12.1 s: [a rejoining master led](bugs/bug-views_lag_after_quorum_returns.md). |
| 29f44be | **Failed:** two brief outages of sub-masters ended a drain with an error (fixed in 1f818f7). Until then, 15,276 views lagged by at most 9.5 s. |
| afcaada | **Failed:** a drain raised `KeyError` when its worker left the site (fixed in 5594273). Until then, the lag was at most 9.1 s. |
| 8af3971 | **Passed**, with 246 faults, 36 drains, 967 queries and 16,019 views. The lag was at most 9.8 s by the strict rule, against a limit of 10 s. |
| 4613e6c | Ran to its end, with 36 drains, 905 queries and 16,059 views. **Failed** `lag` once, at 10.9 s. One master was killed while another was a learner, as the logs show: [the known stall](bugs/bug-master_fault_during_rejoin_stalls_cluster.md). It was not repeated. For five earlier minutes, another cluster had taken nearly all free memory. |

The second and third ended before their reboots and audits.

## Load scripts on the final source

Models that wrote none of livehist wrote these scripts and their checkers. None found a wrong view, a lost file or a recomputed saved chunk.
The machine was overloaded throughout.

| Script | Outcome |
| --- | --- |
| 60 workers on ten cores, at 4613e6c | [Ended for lack of memory](client-hash-secret.md) with the default hash seeds. With `PYTHONHASHSEED=0`: 17 faults, 153 complete queries, a lag of at most 6.0 s. **Failed** the interval of 5 s between views: 15 gaps of up to 11.0 s with faults, and 7 of up to 9.7 s without. |
| Stop, cancel and resume on five cores, at 4041c17 | 23 faults, 77 submissions, a lag of at most 0.9 s. **Failed** the same interval: 7 gaps of up to 23 s, each during the loss of a site or a leader. |
| Power losses, disk faults and cuts, checked against the core's promises, at 4041c17 | Passed, with 18 faults, 97 submissions and a lag of at most 2.4 s. Views were up to 105 s apart while faults overlapped, which this checker excuses, as it does ranges that are missing during a fault. At 8af3971, ten runs with 176 faults and 1,687 queries had passed. |

## Sweeps of the simulator

At ea5baec, 99,998 of 100,000 seeds passed. Seed 66139 found [a stale refusal](bugs/bug-stale_refusal_ends_query_for_disk_space.md), and in
seed 92185 the simulator started one host twice. A later, partial sweep found [a late failure](bugs/bug-unstartable_query_fails_late.md) with seed 2398.
On the source of bba71e8, 99,999 of 100,000 passed, in two runs. Seed 78871 found [a chunk that waited for an avoided site](bugs/bug-failed_chunk_waits_for_avoided_site.md).
On the final source of the master, scheduler and sub-master, the first 35,000 seeds passed. The first 5,000 of those preceded a change of the workers, 4c9d662.

## Subchunks, merge processes, pools and reuse

A model that did not write the code ran these checks, on three masters, three sites and eight workers. Several runs shared 13 cores with
other work. "Standard" is the earlier load script, unchanged, and "merges" is that script with faults during merges among workers.
"Features" extends it to the default `chunk_size`: chunks divided by time and bytes, columns, sparse 22 MB arrays, tables of 1,098 histograms,
skims, cached steps, `reuse=True`, `on_error="skip"`, killed merge processes, and pool workers that come and go. Its runs used different
subsets of these. Every view was compared with numpy, and complete results other than skims with `run_local(splits=)`.

**No view was wrong, no coverage went down, and no saved chunk ran again.** Most runs failed the limit of 5 s between views.

| Commit | Run | Faults | Views | Maximum lag (s) | Gaps over 5 s (longest) | Load average | Other failures |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5501608c | Standard | 29 | 840 | 1.5 | 5 (7.1 s) | 39 | **Four daemons exited** with their fork server |
| 5501608c | Merges | 48 | 441 | 0.2 | 0 | 38 | **One daemon exited** likewise |
| 5501608c | Features, seed 1 | 26 | 1,052 | 1.6 | 4 (5.7 s) | 52 | **Two daemons exited. A query failed** after two kills of the leader's merge processes. |
| 5501608c | Features, seed 2 | 66 | 874 | 0.9 | 14 (11.2 s) | 50 | The analysis's file was edited by mistake during the run, so submissions were refused after 147 s. |
| 5501608c | Features, seed 3 | 44 | 1,376 | 4.5 | 17 (11.7 s) | 40 | |
| d6f11a1d | Standard | 29 | 853 | 1.1 | 4 (7.2 s) | 28 | |
| d6f11a1d | Features, seed 4 | 111 | 1,186 | 4.9 | 32 (9.0 s) | 27 | **Failed** four more rules once results had filled the masters' 1.5 GB disks. Queries ended `incomplete` with that reason. |
| d6f11a1d | The same with 3 GB disks | 118 | 1,382 | 4.0 | 28 (8.7 s) | 8 | None. Each master had 1,129 MiB of blobs for 1,127 MiB of results, so none leaked. |
| a3a59b28 | Standard | 26 | 845 | 5.7 | 4 (8.4 s) | 49 | |
| a3a59b28 | Merges | 36 | 451 | 0.3 | 0 | 50 | |
| a3a59b28 | Features, seed 3, all analyses, 3 GB disks | 40 | 1,035 | 3.2 | 29 (10.9 s) | 48 | |

d44e4ea9 fixed the exits and the failed query. The fault counts include kills of merge processes that were drawn for a worker, which has none.
Five of the gaps, of up to 6.5 s, had no fault. A third of the files take 5 s in the slow queries, and they were often not divided.

About 50 kinds of edit to code and shipped files, and about 40 to data, arguments and a running session, were tried against `reuse=True` and `@livehist.cached`.

| Wrong answer at 5501608c | Outcome |
| --- | --- |
| A cached step missed the edit of a Python file that it loads by path, or through an alias of `import_module`. | Fixed in 4ce28127 |
| A script's assignment to a module of the standard library did not reach the executor, as in 0.1.0. | Fixed in d6f11a1d |
| Both missed the edit of an unshipped file that the analysis opens by its absolute path. | A [documented limit](../docs/user/reuse.md) |

A review of the fault tests since 94c0d2c found one weaker check. The time limit of a cancellation excluded all time in transactions.
It now does so only in seeds that inject faults of the metadata store.

Not run: several machines, power losses, the 60-worker script, and reads over HTTP or XRootD.

## Streaming, held sums, early takeovers, five masters and followers' views

Another model that did not write the code ran these checks, usually two at once on eight cores of a busy machine. "Streams" extends "features" with five masters,
TLS, two slots per worker, a dense 22 MB result, a skim, short chunks whose sums stay in executors, a kill of one worker's executors every 2 to 8 s, and 16
further watchers of each query of one user. Eight of those always name a follower, and the others are default clients. "Rounds" has nine workers at one site, so that
final flushes have rounds, and a user who watches one output, so that the result is prefetched. "Takeovers" mostly partitions, pauses and kills the leader of three.
"Large" is the script for 20,000 files at six sites, with 24 workers instead of 60 and its overlapping faults.

**No view was wrong, no coverage went down, and no lag exceeded 7.2 s.** Most runs still failed the limit of 5 s between views.

| Commit | Run | Faults | Views | Maximum lag (s) | Gaps over 5 s (longest) | Load average | Faults during the longest gap |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 03d8e3ea | Standard | 24 | 773 | 2.4 | 4 (7.6 s) | 48 | Two of three masters were down. |
| 03d8e3ea | Merges | 34 | 409 | 0.4 | 0 (3.5 s) | 76 | |
| 03d8e3ea | Features, seed 3, all analyses | 40 | 1,610 | 3.9 | 20 (14.5 s) | 48 | Two sub-masters lost their disks in turn, and one was then paused. |
| 03d8e3ea | Streams | 30 | 2,630 | 7.2 | 24 (9.3 s) | 57 | The leader was killed while a sub-master was throttled. |
| 03d8e3ea | Rounds | 44 | 2,808 | 2.7 | 0 (4.3 s) | 65 | |
| 03d8e3ea | Takeovers | 21 | 1,886 | 6.1 | 7 (7.1 s) | 72 | The leader's daemon was paused beside a live etcd, which takes the full 3 s to detect. |
| 03d8e3ea | Large, 20 MB | 15 | 655 | 2.9 | 1 (5.1 s) | 62 | The leader and a whole site were paused. A short writing query, which the limit does not cover, had 12.5 s. |
| 03d8e3ea | Large, a friend, up to 92% | 15 | 748 | 2.0 | 0 (4.2 s) | 39 | The same two pauses gave a short query 9.5 s. |
| 925a33e8 | Standard | 26 | 860 | 5.6 | 6 (9.0 s) | 53 | The leader's site was killed, and a new leader's link was limited to 40 Mbit/s. |
| 925a33e8 | Streams | 32 | 3,325 | 2.8 | 15 (6.2 s) | 56 | The leader's daemon was paused, and a site's only worker was killed. |
| 925a33e8 | Large, a friend, with its publication interrupted | 3 | 188 | 0.7 | 0 (2.9 s) | 40 | The leader was killed. All 2 million rows were then read back correctly. |

Each watcher's gap counts, so one stall can count 17 times in "streams" and "takeovers". Four gaps of "features", of up to 11 s, had no fault; another cluster
was starting on the same cores then. The first friend's run ends at 92% because its state directory was deleted by mistake; its record was checked up to that time.

In the second run of "streams", one subchunk started 0.08 s after a view had shown it, while its sub-master returned with an old disk. That is within the documented
2.5 s, but the script's literal reading of "saved packets are not redone" reports it. No other saved event started again. In 17 partitions of the small cluster, the
latest start at a cut-off site was 2.43 s after the cut, also with the leader there. So a successor need not wait for its predecessor's lease.
Followers sent 1,886 views, 261 of them to default clients, and six more requests fell back to the leader.

A review of the fault tests since b0e2cbc6 led to three changes:

| Test | Weakness | Change |
| --- | --- | --- |
| Seeds with streamed partials | They ignored every `ProtocolError`. | Only a sub-master that reads its log at start may have one. |
| Workers of a cut-off sub-master | It no longer noticed an idle worker that leaves late. | A worker that stays must hold chunks. |
| A master's drain | Only a script outside the suite checked a peer's blobs, and it counted one file per result. | A cluster test compares all parts. It fails if one peer's copies are taken to suffice. |

One test of scheduling is looser. A slow worker may now send 6 of 180 chunks instead of 1, since each site times one read. It sends 4, and the query takes 3% longer.

Not run: several machines, power losses, results above 22 MB, and reads over HTTP or XRootD.

## Totals in state records, the hang detector, reader processes and skims that commit only new parts

A model that wrote none of the code ran these checks, one at a time on five cores of a shared machine. Those cores were 60 to 90% busy in the load scripts' runs.
"Standard", "merges" and "large" (24 workers, a friend of 20,000 files) are the earlier scripts, and "history" is `tests/history` with two rounds. The others extend the standard script:

| Run | Load and faults |
| --- | --- |
| Readers | One worker per site holds its files. Scans compare up to 290 MB with the expected values, beside skims and usually friends. Reader processes are killed or stopped, and holders throttled to an eighth. |
| Bursts | Eight queries at a time are stopped and resumed four times. Their totals fit in the state record, and each has its own mapped arrays, one of which every chunk modifies. Most faults hit the leader, also its process alone. |
| Rounds | A site of 14 workers ends 22 MB queries under faults of workers and sub-masters. |

**No view was wrong, no coverage went down, no confirmed query or derived file was lost, and no lag exceeded 10 s.** Five duplicates started after their save, the latest by 0.5 s.
The scripts count no gap during a partition or a cut link. "History" counts all gaps, but only of 20 MB results.

| Commit | Run, masters | Faults | Views | Maximum lag (s) | Gaps over 5 s (longest) | Load average | The longest gap |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ad732007 | Standard, 3 | 26 | 810 | 1.8 | 3 (6.9 s) | 28 | Two masters were killed at once. |
| ad732007 | Readers, 3 | 31 | 765 | 0.9 | 2 (6.3 s) | 23 | A site's only worker was killed twice in a row. |
| ad732007 | Merges, 1 | 26 | 303 | 0.6 | 0 | 56 | |
| ad732007 | Bursts, 5 | 30 | 1,445 | 1.4 | 2 (6.5 s) | 82 | Two successive leaders were killed. **The run failed:** the script modified a filled table, which livehist refuses, and resumed without end. |
| edb5c3d6 | History, long, 3 | 46 | 1,726 | 3.4 | 4 (9.2 s) | 15 to 58 | A site was killed, a link slowed and a master paused. A first view took 7.1 s without a fault, for an unknown reason. |
| edb5c3d6 | Bursts, 5 | 33 | 706 | 2.6 | 0 | 16 | **The run failed:** cached code filled the workers' disks. |
| b8345159 | Large, 3 | 16 | 805 | 2.2 | Not counted (9.8 s) | 32 | A short writing query, while a site was down and three workers restarted; the cores were 96% busy. |
| b8345159 | Bursts, 5, larger disks | 32 | 1,025 | 2.1 | 1 (5.2 s) | 29 | The leader was killed after 2.5 s, and the next term began 1.3 s later. |
| e0221b05 | Readers, 1 | 15 | 1,240 | 0.1 | 0 | 28 | |
| e0221b05 | Rounds, 3 | 22 | 287 | 0.4 | 0 | 23 | |
| e0221b05 | History, pools, 5 | 56 | 1,310 | 8.1 | 8 (10.4 s) | 20 to 39 | Three masters failed in turn, two with empty disks, and then a site was cut off. |
| 563217af | Bursts, 3 | 43 | 1,718 | 2.1 | 3 (5.2 s) | 42 | The leader was paused twice, too briefly for a takeover. Then its process hung, and the next term began 2.1 s later. |
| 563217af | Skims and friends, 3 | 38 | 859 | 2.9 | 0 | 19 | |
| aa0a60f4 | Bursts, 5, the small disks again | 32 | 953 | 1.6 | 0 | 26 | |
| aa0a60f4 | History, long, 3 | 46 | 1,776 | 7.6 | 5 (8.8 s) | 35 to 40 | A master, a worker and a sub-master were down. |
| aa0a60f4 | Standard, 3 | 24 | 800 | 0.4 | 2 (10.7 s) | 27 | The leader was paused for 7 s, and its successor killed meanwhile, so no majority could vote for 4 s. |
| aa0a60f4 | Readers, 3 | 28 | 757 | 1.2 | 0 | 23 | |
| aa0a60f4 | Rounds with frequent epochs, 1 | 28 | 307 | 0.5 | 0 | 25 | |
| aa0a60f4 | History, pools, 5 | 56 | 1,540 | 5.2 | 6 (17.9 s) | 23 | A site was down for 11 s; then a link was slowed and two masters were killed. |
| bf575381 | Bursts, skims and scans under all faults, 3 | 24 | 1,133 | 2.1 | 0 | 26 | |

**Finished queries' code filled the workers' disks for good,** also at a0177ffa. A worker kept 2 GiB of it whatever the free space, so about 55 edits with 2 MB tables
filled 150 MB, and every new analysis failed. 08f363a0 evicts it for new code. It does not yet for derived files: after 12 edits with 20 MB tables on that disk, a skim of 40 MB fails.

A review of the fault tests since a0177ffa led to two changes, in edb5c3d6:

| Test | Weakness | Change |
| --- | --- | --- |
| A commit before the fsync of every part | The planted bug is sought in 300 seeds instead of 34, so the seeds that run without it might all miss it. | The detecting seed also runs without the planted bug. |
| `is_unstartable` | After any fault of a master, it accepted "cannot store a derived file" although no disk was full. | A worker's disk must be full. |

The other changes are as strict. The failover's gap is now tested at seven phases that include the old one, and remains an expected failure without the hang detector.
The drain's script kept its limits as a cluster test. The tests of omitted skims expect more refusals. A straggler still delays the final batch, but by design no longer the round.
A sample of a 2 GB result near its end waits 36 s instead of 24, which no promise covers.

Not run: several machines, power losses, results above 22 MB, reads over HTTP or XRootD, correction sets, and faults in the registration of many files.

## The long history, 60 workers and the WAN emulator

A model that wrote none of the cluster's code ran these checks. It did write the two changes to the emulator below. Others shared the machine, but mostly not these cores.
"Seed 5" is `--long --seed 5 --site-count 3 --first-site-size 14`, and "pools" is `--seed 23 --round-count 2 --site-count 5 --master-count 5 --pools`.
"Large" is the unchanged script for 60 workers, "friend" that script with 24 workers and a friend of 20,000 files, and "standard" the unchanged small script. The others extend the latter:

| Run | Load and faults |
| --- | --- |
| Features | Five masters, TLS and all faults. Cached steps; queries that reuse a stopped one while it is resumed or deleted; a sparse 18 MB histogram, watched whole and in slices; a dense 22 MB result. |
| Derived | Skims, friends and scans of files that one worker per site holds, with killed, stopped and throttled readers |
| Rounds | 14 workers at one site merge the 18 and 22 MB results every 1.5 s |
| Huge | A dense 136 MB result, whose parts are decoded in parallel and summed during their delivery |

**No view was wrong, no coverage went down, no confirmed query or derived file was lost, and no saved chunk ran again.** Three of these runs failed P3's lag, on six or eight cores, and so did one of CI's (see below).
The scripts count no gap during a partition or a cut link. The gaps of "large" are those of its 20 MB query; short queries also waited for unreplicated files of a killed site.

| Commit | Run | Cores (busy) | Load average | Faults | Views | Maximum lag (s) | Longest gap (s) | Outcome |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a3e04bf5 | Seed 5 | 6 | 12 to 126 | 246 | 14,302 | 58.7 | 121.6 | **Failed** `lag` 126 times |
| a3e04bf5 | Large | 8 (89%) | 81 | 17 | 1,005 | 10.8 | 46.1 | **Failed** the lag twice, with 19 gaps over 5 s. It had 34 terms for four faults of the leader. |
| a3e04bf5 | Features | 6 (53%) | 35 | 23 | 649 | 1.1 | 5.2 | One gap over 5 s |
| 3358cb44 | Large, with logging in the emulator | 8 (94%) | Not noted | 3 | 243 | 5.7 | 18.3 | Interrupted after 122 s, once the log had shown the cause of two needless failovers |
| 69ee67a3 | Large, with that logging and the first change | 8 (94%) | 106 | 17 | 1,300 | 10.2 | 21.8 | **Failed** the lag once, with 15 gaps and 10 terms. Simulator tests ran on the same cores for half of it. |
| 03607dbc | Derived | 6 (63%) | 31 | 33 | 838 | 0.2 | 4.2 | Passed |
| 03607dbc | Pools | 6 | 25 to 52 | 56 | 1,333 | 8.6 | 7.5 | Passed |
| 03607dbc | Rounds | 6 (88%) | 51 | 20 | 315 | 0.4 | 2.7 | Passed |
| 3347be6a | Friend | 8 (74%) | 50 | 16 | 755 | 1.4 | 7.8 | Passed. The gap is a short writing query's, while a site was down. |
| afb0f2ea | Large | 14 (89%) | 68 | 17 | 1,616 | 2.1 | 5.0 | One gap just over 5 s, as a killed leader returned. No needless failover. |
| afb0f2ea | Features | 7 (80%) | 61 | 23 | 666 | 0.4 | 3.5 | Passed |
| afb0f2ea | Derived | 7 (88%) | 59 | 31 | 793 | 0.2 | 4.0 | Passed |
| afb0f2ea | Pools | 7 | 57 to 67 | 56 | 1,381 | 7.8 | 14.4 | Passed; its rules do not limit gaps |
| afb0f2ea | Rounds | 7 (86%) | 60 | 26 | 306 | 0.6 | 3.5 | Passed |
| afb0f2ea | Standard | 7 | 61 | 21 | 731 | 1.1 | 6.9 | Five gaps over 5 s: behind a link of 40 Mbit/s, and when two leaders failed in turn |
| afb0f2ea | Huge | 7 (93%) | 64 | 28 | 94 | 2.6 | 9.1 | Four gaps over 5 s, one without a fault |
| 45d3fb97 | Seed 5 | 14 | 33 to 41 | 246 | 9,109 | 6.1 | 9.5 | Passed, with 36 drains and 741 queries, in 17 minutes |
| 45d3fb97 | Features | 7 (88%) | 45 | 23 | 650 | 0.3 | 5.1 | One gap over 5 s, while a sub-master and then the leader hung |
| 45d3fb97 | Derived | 7 (86%) | 46 | 33 | 800 | 0.1 | 1.4 | Passed |
| 45d3fb97 | Pools | 7 | 31 to 45 | 56 | 1,676 | 2.7 | 7.1 | Passed |
| 45d3fb97 | Huge | 7 (92%) | 46 | 30 | 104 | 0.6 | 8.0 | Six gaps over 5 s, one without a fault |

45d3fb97 has the final source. Its run of seed 5 had both the emulator's changes and more cores, so it does not show which of them the pass needed.

### Why seed 5 failed at a3e04bf5

| Violations | Lag (s) | Evidence |
| --- | --- | --- |
| 112 | Up to 58.7 | For 92 s the cores were saturated, up to 43 queries were active, and transfers between sites ended with "no byte moved". Four leaders followed each other. |
| 6 | Up to 28.2 | [The known stall](bugs/bug-master_fault_during_rejoin_stalls_cluster.md): one master had a full disk, and then another was killed, while the third rejoined. The cores were about two thirds busy. |
| 8 | 10.1 to 18.5 | Each overlapped a fault of a master. In the two intervals that were examined, the cores were saturated. |

On six cores, restarting a site of 14 workers took 42 to 79 s. The schedule fell behind, so the faults of masters followed each other without a pause, and the run took 28 minutes.
The emulator probably caused the first row too, but that run had no measurement of it.

### The emulator caused failovers

etcd takes no routes, so the emulator looks up which node has opened each of its connections, about two per second. It read all of `/proc/net/tcp`, of 18,000 rows,
and the descriptors of every node. The first guess, a slow disk, was wrong: the machine had no I/O pressure, and leaders also lost their leases while the cores had idle time.

| Lookup | Large: median and longest (s) | Reboots of five masters: longest lookup; maximum lag (s) |
| --- | --- | --- |
| A scan of all sockets and nodes | 1.05, 4.6 | Not measured |
| `sock_diag`, and earlier owners first (07c379ab) | 0.01, 0.22 in the first three minutes | 2.5 and 6.2; 4.9 and 5.6 |
| The same, one lookup at a time (45d3fb97) | Not measured | 0.14 and 0.08; 1.4 and 2.3 |

The reboots are four alternating runs of `--round-count 0 --site-count 5 --master-count 5` at a load average of 60; none had a violation.
The first change had a flaw: a restarted etcd opens dozens of connections, and each then scanned all nodes. With it, **CI's five-master test failed** `lag` three times at f7da849a,
by up to 18.6 s, after the reboot of all masters. The start of the 60-worker cluster had put up to 170 runnable processes on 14 of the cores at that time. The logs fit both causes and prove neither.

After the first change, each of the five needless failovers of "large" followed a stall of the emulator's event loop of 1 to 2 s. etcd's election timeout is 0.5 s, and on saturated
cores the one thread that carries all traffic between sites gets no more CPU time than any daemon. So checks of lag need cores to spare.

### Review of the changed tests since a3e04bf5

| Change | Verdict |
| --- | --- |
| A skim may fail if faults have failed all stores of a worker for `unavailable_timeout` | The old rule was wrong, but the new one was too wide. Both seeds that need it have one worker and one sub-master, so 03607dbc limits it to those. |
| After the faults end, the injected truncation race hits only every second run | As strict: a fault that never ends says nothing about liveness. |
| A starved worker has 17 s more to attach again | Only the new seeds have such workers. Missing ranges stay exact, but a query with an `unavailable_timeout` below about 25 s can end `incomplete` for its files. |

No rule, limit, workload or seed of `tests/history` changed, and neither did P1 to P4. A reading of the changes to retries, publication, replication, takeovers and segmented sums found no way to lose or repeat an event.

Not run: several machines, power losses, and reads over HTTP or XRootD.
