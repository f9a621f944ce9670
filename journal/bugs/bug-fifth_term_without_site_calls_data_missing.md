# A master stayed without a site after four of its successors were killed

- **Found by:** an independent model that tested the fix of `reelected_leader_calls_reachable_site_missing`.
- **Symptom:** In its fifth term, a master that lacked a site did not resign, and called the data missing.
- **Cause:** It learned of a term with all sites only when it led again. A killed successor had forgotten that term.
- **Fix:** A master that has resigned asks the others twice a second until one has had all sites.
- **Test:** `test_resignations_expire_although_each_successor_with_all_sites_is_killed`
