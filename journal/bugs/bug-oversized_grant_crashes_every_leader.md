# A stored query ended each leader in turn

- **Found by:** an independent model that tested the system under stress.
- **Symptom:** After a sub-master restart, the leader exited with an oversized message, and so did each successor.
- **Cause:** The grant of [large_grant_blocks_cluster](bug-large_grant_blocks_cluster.md) raised in the leader's tick,
  where any exception ended the process.
- **Fix:** Grants are bounded in bytes. An exception in planning, granting, decoding, merging, encoding or committing
  one job now fails that query with its traceback, on all three roles. Outputs that may be half merged are discarded.
- **Test:** `test_oversized_chunk_fails_its_query`, `test_exception_fails_one_query`
