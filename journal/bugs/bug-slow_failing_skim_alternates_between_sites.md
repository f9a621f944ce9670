# A slow skim that did not fit alternated between sites forever

- **Found by:** an independent model that tested the core.
- **Symptom:** The query repeated its last chunk instead of failing.
- **Cause:** Since this round, a site's start-up error expires, but failing the query needed one at every site at once.
- **Fix:** The leader remembers which sites have had an error since the last finished packet. [A later fix](bug-unstartable_small_query_never_ends.md) extends that to three sites.
- **Test:** `test_startup_errors_of_all_sites_fail_a_query_unless_a_packet_finishes_between_them`
