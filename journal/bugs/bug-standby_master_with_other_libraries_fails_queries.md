# A standby master with other libraries took over

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** It failed every running query and refused every site.
- **Cause:** Masters never compared their numeric profiles.
- **Fix:** A follower stops like a worker if both other masters share another profile. Comparing with the leader alone
  stopped both healthy masters when an updated one led (`updated_leader_stops_healthy_masters`). A master also
  compares before its first term (`updated_leader_retakes_term_and_fails_queries`). It is not stopped while another is
  down.
- **Test:** `test_follower_stops_only_if_its_libraries_differ_from_both_other_masters`,
  `test_profile_is_checked_before_a_term_until_a_peer_has_matched_it`
