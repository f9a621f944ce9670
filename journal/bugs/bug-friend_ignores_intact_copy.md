# A query read a friend's corrupt copy in every attempt

- **Found by:** an independent model that tested derived data.
- **Symptom:** It ended incomplete, although the other copy was intact.
- **Cause:** The executor verifies checksums after the daemon's read, and its failure was charged to the main file.
- **Fix:** After a read failure, the replicas that the chunk's friends came from become the last choice. The leader also
  has their copies verified and repaired.
- **Test:** `tests/unit/test_friend_replicas.py`.
