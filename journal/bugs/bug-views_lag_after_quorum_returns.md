# Views lagged by over 10 s after a double fault of 6 s

- **Found by:** the strict `lag` rule, in two runs of the long fault test with seed 5.
- **Symptom:** A master's disk filled, or its process was killed, while another was rejoining. Nothing can be served during
  [that fault](bug-master_fault_during_rejoin_stalls_cluster.md), but the first view came another 4.7 to 7.2 s after its end.

| Run | Violations | Maximum lag (s) | Circumstances |
| --- | --- | --- | --- |
| b25371a, beside other work | 10 | 12.8 | The leader's disk was full for 5.9 s, 1.2 s after another master had become a learner. |
| | 12 | 14.7 | The leader's disk was full for 6.1 s, from the restart of a master with an old disk. |
| | 2 | 11.5 | The leader was killed for 6.2 s, 0.5 s after another master had become a learner. |
| | 1 | 11.2 | No fault but two drains. For a minute, every user's views took up to 10 s, and the client asked 1.9 s late. No log shows an event, and the run below had no such period, so this was probably the machine's other work. |
| 22 idle cores, before this fix | 1 | 12.1 | The leader's disk was full for 6.0 s. The master with the old disk then won the election, and its calls waited 4 s for its own learner. |

The causes came from logging each step, in five such double faults on three sites 40 ms apart. They were fixed together, so the
seconds are those of the steps in these logs.

| Delay | Seconds | Fix |
| --- | --- | --- |
| etcd was started on the full disk, exited, and was admitted again | Up to 1.5 | The master polls with a probe write, and hears its peers meanwhile. |
| The admission asked the peers' etcd, which had no quorum without this member | 0.7 | It asks only if their announcements allow a quorum. |
| Stripping the zeros of a preallocated log, twice, with the GIL | 0.4 | Blocks are compared from the end. |
| A follower waited for the leader's renewal after an outage | 0.75 | Removed. A leader stops renewing before any follower may take over. |
| A read waited for a learner, which accepts connections but answers nothing until it has a leader | Up to 4 | The read also goes to the master's own member as soon as that has a quorum. |
| A rejoining master led, without blobs and with that learner as its first member | Up to 4 | It proposes no term. |
| Each table of a new leader confirmed the term again after reading it from memory | 0.15 to 0.55 | Removed. The snapshot has the term's fence, and the first commit follows. |
| The comparison of profiles preceded the load | 0.2 to 0.3 | They overlap. |

From the end of the second fault to the first answer took 3.4, 4.4, 4.8, 4.3 and 6.7 s before, on ten shared cores, and 2.5, 3.1,
4.2, 2.8 and 2.6 s after, on four shared ones and with eight times the metadata. What remains is etcd's start and election (0.7 s), the
new term (0.5 s), reading the records (0.7 to 1.3 s) and a result (0.7 s), and 1 s more for a restarted process. So a second fault
of more than about 6 s can still break P3.

| Rejected | Why |
| --- | --- |
| Keep the term through an outage of etcd | It would save about 1.5 s, but not after a kill, and every timeout of the scheduler would have to pause. |
| Let the other masters' processes confirm the term, for views without a quorum | A master that has just restarted cannot know whether it has led since. |
| Let a rejoining master listen only after its promotion | That only moves the fault's recorded end. |

- **Test:** `tests/unit/test_quorum_recovery.py`, `test_etcd_is_not_started_while_its_disk_refuses_writes`
