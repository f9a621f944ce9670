# A start-up error outlived its cause and failed a query

- **Found by:** an independent model that tested the core.
- **Symptom:** A site got no chunks after its disk had space again, and the query failed as soon as the other site
  restarted.
- **Cause:** The error was cleared only by a success, which needed a chunk. The query failed without waiting for absent
  sites.
- **Fix:** A site's error expires 8 s after its last failure. Workers that have left get `unavailable_timeout` to
  return.
- **Test:** `test_startup_error_of_a_site_expires`,
  `test_startup_error_fails_a_query_only_once_the_other_sites_have_been_absent_for_the_timeout`
