# A master's drain returned before both peers had its blobs

**Found by** an independent model that tested operations.

**Symptom.** During a rolling replacement of disks, `drain` returned while one peer had almost no blobs.

**Cause.** It waited only for the blobs that both peers lacked.

**Fix.** It waits for each peer, and counts the peer's blobs at that moment, since the inventory may predate a replaced
disk. It fails if a peer has no space for what it lacks.

**Test.** `test_drain_waits_until_each_other_master_has_the_blobs` in `tests/unit/test_blob_replication.py`.
