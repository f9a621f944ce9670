# An updated leader retook its term and failed every query

- **Found by:** an independent model that tested the core.
- **Symptom:** After all masters restarted, running queries failed with a version mismatch.
- **Cause:** Only followers compared profiles.
- **Fix:** A master also compares before a term, until a peer has matched it. It is not stopped while another master is
  down.
- **Test:** `test_profile_is_checked_before_a_term_until_a_peer_has_matched_it`
