# A silent server delayed the status `incomplete` by one timeout per worker

- **Found by:** an independent model that tested the core.
- **Symptom:** With three sites of three workers and `unavailable_timeout=5`, a query on a server that never answers ended
  after 209 s. Version 188a457 took 54 s, since it asked only one worker.
- **Cause:** A read must fail at every site, and in the final retry at three workers of each. Those attempts were
  sequential, and each made three requests of 15 s.
- **Fix:** A chunk whose attempt has failed after 10 s or more is retried at all sites at once. After three such failures,
  one more per site suffices in the final retry: 113 s. Its retries make one request instead of three: 84 s. Nothing is
  missing while an attempt still runs.
- **Cost:** Idle slots may duplicate such a chunk although `speculation` is off.
- **Test:** `test_slowly_failing_url_is_retried_at_all_sites_at_once`, `test_chunk_is_not_missing_while_an_attempt_is_running`,
  `test_read_that_the_scheduler_repeats_has_one_attempt`
