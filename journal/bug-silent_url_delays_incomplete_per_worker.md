# A silent server delays the status `incomplete` by one timeout per worker

- **Found by:** an independent model that tested the core.
- **Symptom:** With three sites of three workers and `unavailable_timeout=5`, a query on a server that never answers ends
  after 209 s. Version 188a457 took 54 s.
- **Cause:** A read must fail at every site, and in the final retry at three workers of each. The attempts are sequential.
- **Status:** Open. Fewer attempts would again call data missing that only some workers cannot read. The fix is to run the
  attempts of all sites at once, which needs duplicate grants of failed chunks.
- **Test:** `test_final_retry_of_a_url_runs_at_all_sites_at_once`, expected to fail.
