# A worker in a restart loop kept a failing query running

- **Found by:** an independent model that tested the core.
- **Symptom:** A query that no worker could start never ended.
- **Cause:** Every loss of a worker renewed the wait for absent workers, which this round added.
- **Fix:** That wait ends at most `unavailable_timeout` after no site could start the job, unless a packet finishes.
- **Test:** `test_query_that_no_worker_can_start_fails_although_one_keeps_restarting`
