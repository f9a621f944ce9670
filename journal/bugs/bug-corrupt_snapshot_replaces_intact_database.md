# Two corrupt etcd members outvoted the intact one

**Found by** an independent model that tested the fixes of the masters' stores.

**Symptom.** A lagging follower got a snapshot of a corrupt leader. The only intact member then discarded its data, and
no master could lead. The fix of corrupt_etcd_database_deletes_result had introduced that discard.

**Cause.** The comparison trusted any two members that agreed.

**Fix.** A member yields only to entries that match their checksum. Two corrupt members are
replaced in turn (bug-corrupt_leader_makes_follower_rejoin_forever.md).

**Test.** `tests/unit/test_member_comparison.py`.
