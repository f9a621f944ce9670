# A query of the typical size built an 80 MB grant

- **Found by:** an independent model that tested the core.
- **Symptom:** `submit` of 800 million events in files with 1,000-event clusters raised, left a job behind, and stalled
  other users' queries.
- **Cause:** Each chunk of a grant carried its file's cluster boundaries, and grants were limited only in chunks.
- **Fix:** Grants omit the boundaries, which workers take from the file's index. `DirectiveBudget` limits a child's
  unacknowledged chunks and jobs to 4 MiB, at both levels. That also covers dense `entries=` and friends.
- **Cost:** Each assignment is encoded twice, once to measure it.
- **Test:** `test_grant_omits_the_cluster_boundaries`,
  `test_chunks_with_dense_entries_are_granted_in_several_directives`
