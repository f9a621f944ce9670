# The friend of a user's own skim was read for a shared skim

- **Found by:** an independent model that tested the latest fixes of derived data.
- **Symptom:** A query of `user_a/skim` read the friend that its user had computed on their own `skim` with equal files.
- **Cause:** [An earlier fix](bug-recomputed_friend_ignored_under_qualified_name.md) took every unqualified name for the data set owner's.
- **Fix:** That name is an alias only if the friend's owner also owns the data set, or it is public.
- **Test:** `test_unqualified_name_is_no_alias_of_another_users_skim`.
