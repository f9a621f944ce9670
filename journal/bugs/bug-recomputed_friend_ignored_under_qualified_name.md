# A friend that was computed again under `OWNER::NAME` was ignored

- **Found by:** an independent model that tested the fixes of inputs and derived data.
- **Symptom:** As for [`OWNER/NAME`](bug-recomputed_friend_ignored_under_other_name.md).
- **Cause:** That fix knew only one prefix, and took it from the friend's owner.
- **Fix:** Both prefixes of the data set's owner are ignored.
- **Test:** `test_friend_of_a_skim_is_the_newest_under_either_spelling`.
