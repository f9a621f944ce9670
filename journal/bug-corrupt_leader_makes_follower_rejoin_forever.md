# A corrupt etcd leader made a follower rejoin without end

**Found by** an independent model that tested the fixes of the masters' stores.

**Symptom.** Of two corrupt members, the follower rejoined every 8 s, and got the leader's corrupt snapshot each time.

**Cause.** The fix of corrupt_snapshot_replaces_intact_database chose the member by its endpoint, whichever led.

**Fix.** That part is undone: no member rejoins while a peer is corrupt, and both log an error. The intact master can
still lead. Repairing two corrupt members without the operator is open. It needs etcd's leadership held at the intact
member, and a lock that keeps the two from leaving the quorum together.

**Test.** `tests/unit/test_member_comparison.py`.
