# One worker without the mount made data missing

- **Found by:** an independent model that tested the core.
- **Symptom:** Queries ended `incomplete`, although three workers could read every file.
- **Cause:** A failed read counted against the replica, and each retry went to the same worker.
- **Fix:** A sub-master gives the retries of a chunk to its workers in turn, and avoids those whose last result was a
  failure. In the final retry, a read must fail at three workers of each site that stores the replica. Retrying within
  the site before telling the leader was rejected: it would try a corrupt replica several times while an intact one
  exists.
- **Cost:** The final retry makes up to three attempts per site instead of one.
- **Test:** `test_retries_of_a_chunk_go_to_every_worker_in_turn`,
  `test_chunk_is_missing_once_several_workers_of_every_site_have_failed_after_the_timeout`,
  `test_query_completes_although_some_workers_can_read_nothing`
