# A drained worker kept a failing query running

- **Found by:** an independent model that tested the core.
- **Symptom:** A query that no worker could start never ended.
- **Cause:** A site's start-up error required a failure at every attached worker, including those without slots.
- **Fix:** Only workers with slots count.
- **Test:** `test_query_that_only_a_drained_worker_could_start_fails`
