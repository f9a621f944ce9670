# A query failed while a recovered site ran its first packet

- **Found by:** an independent model that tested the core.
- **Symptom:** The query failed with "no worker can start the analysis", although one site had recovered.
- **Cause:** The leader remembered a site's start-up error until a packet finished, and took it for current.
- **Fix:** Errors at all sites only start `unavailable_timeout`. After it, each site gets chunks until its next error, and
  the query fails once no attempt is running.
- **Cost:** Such a query fails about 20 s later, or one attempt per site later if those are slow.
- **Test:** `test_query_does_not_fail_while_a_recovered_site_runs_its_first_packet`
