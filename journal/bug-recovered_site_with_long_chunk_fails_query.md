# A query fails while a recovered site runs its first packet

- **Found by:** an independent model that tested the core.
- **Symptom:** The query fails with "no worker can start the analysis", although one site has recovered. It can be resumed.
- **Cause:** The leader remembers a site's start-up error until a packet finishes. With long chunks, the other sites' errors
  arrive first. That memory is the fix of `slow_failing_skim_alternates_between_sites`.
- **Status:** Open. A fix must wait for the outcome of the recovered site's attempt without letting sites alternate forever.
- **Test:** `test_query_does_not_fail_while_a_recovered_site_runs_its_first_packet`, expected to fail.
