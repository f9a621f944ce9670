# A new leader failed an unstartable query before its timeout

- **Found by:** simulator seed 9586.
- **Symptom:** A query that no worker could start failed less than `unavailable_timeout` after its submission was saved.
- **Cause:** A new leader does not know when the submission was saved, and the sites' start-up errors were older than
  that.
- **Fix:** The timeout runs from the start of the term at the earliest.
- **Test:** `test_new_leader_waits_for_the_timeout_before_a_startup_error_fails_a_query`
