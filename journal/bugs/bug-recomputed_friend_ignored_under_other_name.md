# A friend that was computed again under `OWNER/NAME` was ignored

- **Found by:** an independent model that tested the clients, connectors and derived data.
- **Symptom:** A query of the skim `dimuon` read old values after its friend was computed again on `user_a/dimuon`.
- **Cause:** A friend records its source as it was spelled, and a query preferred the version with its own spelling.
- **Fix:** Both spellings name the query's own data set, so the newer version is read if it covers the files.
- **Test:** `test_friend_of_a_skim_is_the_newest_under_either_spelling`.
