# Keeping an old disk from voting

**Problem.** A and C commit an entry while B is down. A fails, and C comes back from a backup. B and C then form a
quorum without the entry, and etcd notices nothing.

**Options.**

| Option | Verdict |
| --- | --- |
| Rejoin on every start | Not built: no restart would be possible without a quorum of the other two. |
| A start counter | Not built: it misses a copy taken while the member runs. |
| Ask the peers' etcd before starting | Not enough: an etcd that has had no quorum since its start answers nothing (`serve` waits for `ReadyNotify`), so three restarting members would wait for each other. |
| Always wait for both peers | Not built: two masters could not recover from a power loss without the third. |
| A counter incremented twice a second, with copies on the peers' disks, announced outside etcd | Chosen. Alone it misses the example, since B's copy is as old as the backup. |
| The ctime of a marker file | Chosen too. It shows a file-level copy without any peer, and only such a disk waits for both. |

**Failures.** Random faults under write load (empty disk, copy of a running member, block-level restore, crash of two or
three, and a second crash within 2.5 s) found two bugs that the scripted tests had missed. Each has a test now.

1. The first version also discarded a *running* member when it saw a higher counter in etcd. That member had already
   caught up, and the next fault had made another member stale, so the cluster lost its quorum for good. The comparison
   with etcd now precedes the start, and a running member adopts the counter.
2. A connection that was in its TLS handshake survived the shutdown of the announcement listener, and then answered 404
   for ever in place of etcd. The listener now closes every connection after one response.

After both fixes, 94 faults on the same four seeds lost none of about 21,000 acknowledged writes, and all three members
voted again after 0.5 to 13 s. Part of that is etcd's rule that members be connected for 5 s before one is added.
A member on a tmpfs that was filled up exited, and came back with the same ID 0.9 s after space was freed.

**A wrong guess.** The first test of `--force-new-cluster` expected the remaining member to keep every acknowledged write,
and failed. etcd truncates the log at the stored commit index, which it flushes only with the next entry
(`raft.MustSync`); the member may also never have received the last write. So the procedure stays manual, the manual
states the loss, and the test checks every write that the member had applied before one further write.
An independent check later restored the first test and fixed the recovery instead; see etcd-forced-recovery.md.

## Block-level restores

The example above still lost the entry if C came back from a block-level snapshot, which preserves the ctime. No stored
value can help: B and C then hold exactly what they would hold after a power loss at the time of the snapshot. A rule
that lets two rebooted members start must lose the entry.

| Option | Verdict |
| --- | --- |
| Wait for both peers at every start | Not built: a process crash while one master is down would stop the cluster. |
| Record the kernel's boot ID | Not built: LVM and ZFS roll back without a reboot. |
| A copy of the counter on tmpfs, incremented once more after etcd exits | Chosen. It shows a reboot and a rollback, and a process crash still needs one peer. |

The price is that a rebooted master needs both peers or an operator, and rejoins if the other two are running.

Waiting for both peers was not enough. If all three had rebooted, all three started, and B and C could elect a leader
before A's etcd was up; a test that delays A's etcd lost the entry. Copies now announce the position of their logs, and
the one with the earliest rejoins, so the first quorum includes the latest log.

## Reboots without a rejoin

**Problem.** On 22 machines, two masters rebooted 3 s apart and a view lagged by 10.08 s. The logs showed two causes.
The first master had removed its member, and etcd refused the learner because the peers had been connected for under
5 s; so the second reboot cost the quorum. The leader's resignation then failed for lack of a quorum and was never
repeated, so its successor waited for a whole lease after the quorum had returned.

The rejoin of a copy served one purpose: no quorum may form without the member that has every commit. One commit by the
two peers proves the same, since it needs the whole log on both of their disks. A forgotten vote is harmless too: the
peers' term is at least that of every vote that they requested. If a rolled-back member has lost entries that the
current etcd leader counted, etcd panics, and the third exit leads to a rejoin as before. A linearizable read on each
peer was considered; it proves that entries are applied, not that they are flushed.

`benchmarks.master_recovery` reproduces the stall. Seconds, by the delay of the second fault:

| Leader's fault | Version | 0.1 | 0.6 | 1.4 | 1.8 | 2.0 | 2.9 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Reboot | Before | 9.0 | 9.0 | 6.3 | 9.7 | 8.9 | 4.5 |
| | A | 8.7 | 9.2 | 3.9 | 4.6 | 3.6 | 3.6 |
| | A and B | 8.2 | 5.5 | 4.0 | 4.4 | 4.4 | 4.1 |
| Empty disk | Before | 9.1 | 13.1 | 5.7 | 9.6 | 5.7 | 3.8 |
| | A | 9.5 | 9.0 | 5.4 | 4.3 | 5.5 | 4.3 |
| | A and B | 8.2 | 8.6 | 10.5 | 5.0 | 5.0 | 4.4 |

- A, measured together: the commit instead of the rejoin; a repeated resignation; no `--strict-reconfig-check`; and
  promotion through the peers. A learner had stayed unpromoted for 5 s because it did not answer its own status request,
  probably since etcd repeats the proposal that publishes a member only after 6 s.
- B: no wait for the second peer's announcement after a quorum has answered (1.5 s in one trace), and a faster
  `read_log_position`. It had decoded a whole log segment: 0.33 s when nearly empty, and 3.5 to 4.5 s for a generated
  segment of 60 MB, which no test cluster lives long enough to write. It now skips to the last 12,000 records: 0.02 s
  and 0.3 to 0.5 s.

The remaining long stalls are real losses of the quorum: a learner needs about 1.7 s until its promotion, and commits
resume 1.3 to 2 s after the second master listens again (three traces; the run of 10.5 s was not traced).

B had a flaw, which an independent check found. After a forced recovery, only the forced member's announcement showed that
its peers' disks were old, and a peer no longer waited for it. The forced member now commits those counters too.

A test then failed on an overloaded machine, in 5 of 16 repetitions: the comparison with etcd's counter timed out after
0.7 s, and the member started without it. While both peers announce a running etcd, it is now repeated for up to 5 s.
