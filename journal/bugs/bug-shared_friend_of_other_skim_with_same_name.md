# A shared friend was read from its owner's skim of the same name

- **Found by:** an independent model that tested the latest fixes of derived data.
- **Symptom:** A query of `skim` read the version that the friend's owner had computed on their own `skim` with equal files.
- **Cause:** Two users' unqualified names were compared.
- **Fix:** A version is the data set's own only under a name that the friend's owner has for it.
- **Test:** `test_shared_friend_of_its_owners_skim_is_not_that_of_a_skim_with_the_same_name`.
