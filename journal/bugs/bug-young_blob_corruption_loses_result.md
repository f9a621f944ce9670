# A large result had only two copies for 10 s

**Found by** an independent model that tested operations.

**Symptom.** One corrupt copy and the loss of one disk, within 10 s of a query's end, lost its result.

**Cause.** A blob over 256 KiB went to two masters, and got its third copy only at an age of 10 s.

**Fix.** Every blob goes to all masters at once. The leader waits for the third copy of a large one for a bounded time,
and repairs have no minimum age. A master that is down or slow still leaves two copies until it has caught up, since a
commit must not need all three.

Cost: the leader's uplink carries each large blob twice instead of once.

**Test.** `test_large_blob_has_three_copies_when_it_is_confirmed` and
`test_young_blob_gets_its_third_copy_as_soon_as_the_disk_accepts_it` in `tests/unit/test_blob_replication.py`.
