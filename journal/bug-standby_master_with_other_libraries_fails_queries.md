# A standby master with other libraries took over

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** It failed every running query and refused every site.
- **Cause:** Masters never compared their numeric profiles.
- **Fix:** A follower compares its profile with each new leader's, and stops like a worker if they differ.
- **Test:** `test_follower_with_other_libraries_than_its_leader_stops`
