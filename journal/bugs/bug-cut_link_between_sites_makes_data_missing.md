# A cut link between two sites made data missing

- **Found by:** an independent model that tested a cluster of 60 workers.
- **Symptom:** Queries ended `incomplete`, although a third site read the same files throughout.
- **Cause:** A failed read counted against the replica, and each retry went to the same site.
- **Fix:** It counts against the pair of replica and site, and placement excludes that site for the chunk.
- **Test:** `test_chunks_that_fail_at_one_site_go_to_another`
