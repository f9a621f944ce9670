# The friend of `dy` was read for a data set called `OWNER/dy`

- **Found by:** an independent model that tested the latest fixes of derived data.
- **Symptom:** A user registered the files of `dy` again as `user_a/dy`. A query of that read the newer friend of `dy`.
- **Cause:** [An earlier fix](bug-recomputed_friend_ignored_under_other_name.md) guessed the stored name by removing the owner's prefix.
- **Fix:** The aliases are built from the name in the catalog's entry.
- **Test:** `tests/cluster/test_friend_aliases.py`.
