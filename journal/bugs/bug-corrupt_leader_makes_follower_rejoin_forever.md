# A corrupt etcd leader made a follower rejoin without end

**Found by** an independent model that tested the fixes of the masters' stores.

**Symptom.** Of two corrupt members, the follower rejoined every 8 s, and got the leader's corrupt snapshot each time.

**Cause.** The fix of corrupt_snapshot_replaces_intact_database chose the member by its endpoint, whichever led.

**Fix.** The corrupt member with the lower name moves etcd's leadership to the intact one, and rejoins only if that has
succeeded. No master moves the leadership to its own member while that fails the checksum. The second member rejoins at a
later comparison, which needs three voters, so the two never leave the quorum together. Endpoints cannot order them:
behind proxies, each master has other ones. The third member must also have the others' fence and checksum, or it could
be one that is intact only because it has rejected their transactions. Leaving both to the operator came first.

**Test.** `tests/unit/test_member_comparison.py`, and `test_two_corrupt_members_are_replaced_while_the_third_leads` in
`tests/cluster/test_etcd_corruption.py`.
