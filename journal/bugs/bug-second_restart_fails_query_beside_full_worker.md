# A second restart of the only working node failed a query

- **Found by:** an independent model that tested the fix of `second_short_restart_fails_unstartable_query`.
- **Symptom:** Beside a full worker, two short outages of the worker that ran a long chunk gave "no worker can start".
- **Cause:** The first outage started the leader's timeout, and only a finished packet reset it.
- **Fix:** A site reports the loss of a worker that held a chunk and had not failed, and the leader then starts again.
  Resetting at every loss of a worker was rejected: among hundreds, an unstartable query would never end.
- **Test:** `test_query_survives_two_restarts_of_the_only_worker_that_can_start_it`
