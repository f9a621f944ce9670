# Shares and reserves on the masters

One user could stop the cluster in three ways: by filling the masters' disks, by taking all admission capacity, and by
delaying the leader's lease renewal. All figures below are single runs of local clusters on a shared machine.

## Disks and admission

A failed blob write ended the leader's term, and each successor adopted the same query. `user_quota_bytes` did not help,
since it is unrelated to the size of the disk.

An equal share per user needs the number of users, and wastes the space of the idle ones. The chosen rule needs neither:
a user may hold four times what remains free. It applies to the disks and to `memory_limit_bytes`.

| Design | Another user's query after 20 MB results have filled 300 MB disks |
| --- | --- |
| Share and reserve; spool files may take everything above the reserve | 0.1 s with three masters. With one, no space was available. |
| Also, a spool file takes at most a quarter of the available space | 0.1 s with one master |

A query waits for space rather than ending at once, because deletions and garbage collection free some. The first version
waited while it held the query's lock, so `cancel()` took the whole `unavailable_timeout`, 98 s. It now takes 0.1 s on a disk
that another program has filled to the last byte.

Catalog blobs at first counted towards no share, and neither did the file list that a Runner's query retains. With both counted,
a user who registered data sets on a 24 MB disk was refused at the 549th. Another user could still register and submit.

## Two thousand queries of one user

Admission by memory alone started them all. Another user's query of 0.2 s then had a median of 0.67 s and a p95 of 1.8 s. No
single function was at fault: over fifteen loops visit every job, on all three levels. Priorities took 42% of the leader's samples,
and measuring hundreds of suspended executors took 46% of a worker's. Two one-slot workers, 1,980 queries:

| Design | Cores: leader, sub-master, each worker | Outcome |
| --- | --- | --- |
| All start | 0.74, 0.25, 0.70 | Cancelling them took 24 s |
| Queue beyond 64 per user | Not measured | Rejected twice. The release shows 300 queries of one user as `running`. A fixed cap also idles a large cluster under one-file queries, and lets queries that wait for a lost site block the others. |
| Defer their jobs in the leader's state machine | 0.19, 0.07, 0.12 | Chosen. Median 0.28 s, beside 0.19 to 0.24 s alone; cancelling took 6 s. |

Making each loop cheaper would have left a cost in proportion to the jobs, and an executor per job on each worker. A deferred job
exists only in the leader. A new leader does not know which jobs had started, so it starts any that a site reports. With a limit of
one job, 600 simulated seeds deferred 225 jobs and adopted 21, without a violation.

The cost is that a deferred query has no live view. A user's own short query should not wait behind that user's burst, but its
cost is unknown before it runs. So there is one queue per size, and the last job of a burst overtakes. Jobs whose files are
unreadable do not count, so during an outage all 2,000 start, until their `unavailable_timeout`.

**The target of 1.25x is still missed.** On 60 real workers, in 45 s of traffic during which the burst was still being submitted, the
p95 of small trials rose from 4.6 to 8.1 s and that of scans from 2.5 to 9.9 s. The other three neighbors stayed within the noise.
The leader was the slow stage: saving a submission took 0.71 s instead of 0.12 s. One user's concurrent submissions were then limited to 8
instead of 32, which was not measured by itself. A fair order of blob writes and commits between users was not built.

Blaming the leader was half wrong. Timelines on six local workers showed seconds of `order` and `suspension`: each of the burst's
scans was shorter than other users' trials, and they saturated the fullest worker without giving their user a lead. A job's length now
includes its user's similar jobs. Cells are the p95 of each run of 45 s, with seed 31:

| Design | Small trials | Scans | Mean of all queries |
| --- | --- | --- | --- |
| No neighbor | 1.9, 1.2, 1.9 | 2.2, 2.5, 1.2 | 1.5, 1.5, 1.1 |
| Each job has its own length | 6.4, 5.1, 7.8 | 4.4, 7.1, 6.1 | 4.0, 3.7, 5.0 |
| Jobs up to four times as long count fully (ab207ae) | 2.0, 3.2, 2.7 | 2.3, 3.5, 2.9 | 1.7, 2.6, 2.3 |
| Longer jobs count by the cube of the ratio (chosen) | 2.9, 3.6, 2.4 | 2.4, 2.7, 3.2 | 1.6, 2.0, 2.1 |

The threshold took the priority of the same user's trial from 4,300 to 1.2 in one step. Without a neighbor, five seeds on 60 virtual
workers have a mean of 3.75 s before and after. The trials' p95 is still 1.8x that without the neighbor. While the burst is submitted, the
leader's core is full and a submission takes 0.2 s to save. A sixth of that core goes to quota, disk and memory checks that each visit all of the
user's queries.

On two local workers, after the burst, the p95 was 0.28 to 0.84 s in six runs, beside 0.21 to 0.28 s alone. In the slow trials
that we inspected, the query waited 0.4 s for the time slice of one of the burst's runs. Letting unmeasured jobs adopt their siblings'
estimate took the median from 0.67 to 0.25 s under one version of the scheduler. Under the next it gained nothing in three pairs of runs,
so it was dropped.

## A neighbor that fills its scratch space

We had blamed the disk and the executor's exit. The other user's timeline showed only `suspension` and `order`. A failed chunk left no
cost in the history, so each resubmission was estimated as a scan and preempted the shorter query. Recording the failed chunks' CPU
time as a lower bound took that query's median from 1.57 to 0.20 s, with 0.18 s alone.

## Draining

A rolling restart had to wait for an etcd member's admission, which no command showed. `drain` of a master now asks the other two
whether they can vote, and a leader resigns first. Draining a sub-master does not stop its grants: that would idle the site and block
every query with files only there, to save the little that it has not logged.

Seven daemons with TLS were drained, sent SIGTERM and restarted, beside one long query and 174 short ones, all correct. The slowest
short one took 0.2 s around a follower's restart, 2.0 s around the leader's, 3.2 s around the sub-master's and 0.6 s around a worker's.

## Lease

Blob writes are bounded in the store itself, so no caller can open hundreds of TLS connections. Renewals run on their own
event loop. Publishing 400 data sets under TLS on two cores then changed no leader, with at most 103 descriptors per master.
The two changes were not measured separately.

## Storage outages

A query of 30 chunks on two slots, whose server answered with status 500, never ended: retries starved the untried chunks.

| Design | Time to `incomplete` |
| --- | --- |
| Retries back off without a maximum while some chunk has not failed | Over 55 s: each failure cost 1.6 s of retried requests |
| Also, one short attempt per request while a server is failing | 10 s, with the cluster's start |

Failing without any attempt was rejected, since one bad file would make its server's intact files count as missing.

## The leader's memory

The growth came mostly from two caches that only their size limited: finished results, up to a tenth of
`memory_limit_bytes`, and views. Their entries now expire after 15 s and 10 s. With 5.6 queries per second:

| Queries | Before | After |
| --- | --- | --- |
| 680 | 251 MiB | 98 MiB |
| 2,400 | 567 MiB | 110 MiB |
| 9,500 | 902 MiB | Not measured |

A soak of 50 minutes had a sole master, eight users and 5.9 newly edited queries per second:

| Minutes | Queries | Leader | Sub-master | Worker |
| --- | --- | --- | --- | --- |
| 10 | 3,513 | 96 MiB | 71 MiB | 70 MiB |
| 30 | 10,584 | 103 MiB | 80 MiB | 80 MiB |
| 50 | 17,603 | 116 MiB | 91 MiB | 90 MiB |

The leader's early growth of 3 MiB per minute ends with the first archive volume. It then grows by about 1.4 kB per retained query. We
attribute that to the blob names, which the limit of 1,000,000 queries bounds. The other nodes' growth is their cache of code: with
unchanged code, they stayed at 63 to 64 MiB for 9,400 queries.
