# An updated leader stopped both healthy masters

- **Found by:** an independent model that tested the core.
- **Symptom:** The cluster lost its quorum.
- **Cause:** The profile check, added in this round, compared a follower with the leader alone.
- **Fix:** A follower stops only if both other masters share another profile.
- **Test:** `test_follower_stops_only_if_its_libraries_differ_from_both_other_masters`
