# Recovering from one etcd disk without losing its last commits

**Problem.** `test_two_empty_disks_wait_for_the_operator` failed, and was changed to make one more write, which it
allowed to be lost. The stated reason was that `--force-new-cluster` drops the last write. This is the independent check
of that change. The first version was never committed; it was reconstructed by removing the extra write.

**etcd's source** (copies with the signatures of 3.4). `restartAsStandaloneNode` discards every log entry whose index
exceeds the stored `HardState.Commit`. `WAL.Save` flushes only if `raft.MustSync` holds, which a new commit index alone
does not cause. So a killed member's stored commit index trails what it acknowledged.

**Experiment** (etcd 3.4.23, three members, SIGKILL, a forced start of member A; 12 runs each).

| Between the acknowledged write and the kill | In A's log | Kept |
| --- | --- | --- |
| A serves it in a linearizable read (the first test) | 12 | 3 |
| The same, then one more write (the changed test) | 12 | 12 |
| Nothing; A was paused before the write | 0 | 0 |
| As the first row, with the fix below | 12 | 12 |

**Verdict.** The claim about etcd is true, but the test was right and its replacement was weaker. The test had read the
write from A, so the write was on the remaining disk, and our procedure discarded it. Only the third row is unavoidable.

| Option | Verdict |
| --- | --- |
| Document the loss | Rejected: confirmed data that is on the disk must be kept. |
| `etcdctl snapshot restore` of the member's database | Not built: the database is flushed periodically, so it trails the log too. |
| Acknowledge a commit only after a further entry | Not built: it doubles every commit's latency for a rare event. |
| Append a `HardState` record that commits the whole log before the forced start | Chosen: `storage/etcd/log.py`. |

Committing an entry that no quorum had accepted is safe, because its client received no outcome and the log's order is
kept. The code verifies the checksums of the last two segments first, and changes nothing if one record is damaged.

The first test is restored. A new one adds 200 concurrent writes, runs with the leader and with a follower remaining,
and checks that nothing is served before the operator acts.

## Other etcd versions

The log was amended whichever etcd was installed. A master now runs `etcd --version` first, and accepts 3.4 to 3.7, whose
sources have the same record types. An offline command for the rewrite was not built: the `force-new-cluster` file is already
an explicit step by the operator, and the master takes it while etcd is stopped.

Running the etcd tests on 3.5.30 exposed a second fault. With eight bytes of its log overwritten, a member started and voted
under its old ID. etcd 3.5 treats a frame that is larger than the file as a torn write and truncates the log there; 3.4
exits. Both truncate if a wrong size ends in the preallocated zeros. A size is never torn, and each record repeats it, so
`has_corrupt_frame` compares the two before each start, and the member rejoins. Verifying every checksum in Python was
rejected: it cannot tell corruption from a torn write either. A sector that reads back as zeros still looks like a torn write.
