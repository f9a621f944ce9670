# The fixed latency of a query

**Problem.** With three masters 40 ms apart, 0.19 s passed before a query's first grant, and 0.24 s more before its first
packet ended.

| Step | Round trips before | Now |
| --- | --- | --- |
| Code blobs on a majority, then the submission's transaction | 2, or 3 if etcd's leader is elsewhere | Beside the job |
| Grant | 0.5 | 0.5 |
| The sub-master fetches the code | 1, or 4 on a new connection | 0; it precedes the grant |
| Batch | 0.5, or 3.5 on a new connection | 0.5; one connection stays open |
| Result blob on a majority, then its transaction | 2, or 3 | 2; etcd's leadership follows the master's |

A newly edited query of two tiny files, with the client beside the leader, an emulated WAN and no TLS between nodes; medians
of 21, in ms. etcd's leader happened to be beside the master in both runs, so the gain of moving it is not included.

| | First grant | First packet finished | Result at the client |
| --- | --- | --- | --- |
| Release | 100 | 249 | 350 |
| Now | 1 | 106 | 226 |

**Starting before the submission is durable** gains 99 ms, and sending the code ahead 44 ms. P2 constrains commits, not
execution. Two things needed care. A retried submission may get another plan while sites still hold outputs of the unsaved
one, so a job's ID has a random part. The simulator found that `unavailable_timeout` could end too soon after the
submission's commit, so it counts from that commit at the earliest.

**Not built.** Small totals inside the transaction would save one more round trip, but put every live view into etcd's
log. A manifest in the first view would save nothing, since the client fetches it while the query runs.
