# An updated leader retook its term and failed every query

- **Found by:** an independent model that tested the core.
- **Symptom:** After all masters restarted, running queries failed with a version mismatch.
- **Cause:** Only followers compared profiles.
- **Fix:** A master also compares before a term, until a peer has matched it. It is not stopped while another master is
  down.
- **Test:** `test_profile_is_checked_before_a_term_until_a_peer_has_matched_it`

**A remaining race.** The script failed again on an overloaded machine, probably because the updated master led before the third
one answered. A master that differs from one peer and has matched none now waits up to 15 s for the other.
`test_master_that_differs_from_one_peer_waits_for_the_other_before_its_term` shows it.
