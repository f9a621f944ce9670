# A zeroed sector of etcd's log undid commits

**Found by** an independent model that tested operations.

**Symptom.** A member whose log had one sector of zeros formed a quorum with a peer that had been down, without the
commits that it had acknowledged.

**Cause.** etcd takes zeros for a torn write and truncates the log. The admission check looked only at `state.json`.

**Fix.** A torn write and a lost sector cannot be told apart, so neither discarding the disk nor trusting it is right:
after a power loss of all three masters, discarding would stop the cluster for good. Such a disk is admitted like a
restored copy, which needs both peers. `state.json` also records the applied index twice a second, which reveals zeros
up to the end of the log. Zeros over only the last half second of the log remain undetectable without a second fsync in
etcd's own commit path.

**Test.** `test_member_with_zeros_in_its_log_does_not_vote_with_a_lagging_peer` in
`tests/cluster/test_etcd_corruption.py`.
