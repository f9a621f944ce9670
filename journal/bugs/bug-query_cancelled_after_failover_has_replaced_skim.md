# A query that had published was cancelled while a new leader loaded its plan

- **Found by:** an independent model that tested the fix of `cancel_during_publication`.
- **Symptom:** The query ended `cancelled`, although it had replaced a skim.
- **Cause:** A query without a plan ended at once.
- **Fix:** One that has published waits for its plan, within the same 60 s.
- **Test:** `test_query_that_has_published_its_skim_completes_although_a_new_leader_gets_a_cancellation`
