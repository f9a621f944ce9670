# A leader that nobody could reach kept its term

- **Found by:** an independent model that tested the core.
- **Symptom:** No request was answered, and the running query ended `incomplete`.
- **Cause:** Followers reported the sites that they heard to the very port that was blocked.
- **Fix:** The leader asks its peers over its own connections. While they hear a site that it lacks, it calls nothing
  missing, and after 5 s it resigns. If it reaches other sites, it does so at most every 5 minutes, since every master
  may lack another site.
- **Test:** `test_leader_that_cannot_be_reached_resigns_before_it_calls_data_missing`,
  `test_no_chunk_is_missing_while_another_master_may_reach_its_site`
