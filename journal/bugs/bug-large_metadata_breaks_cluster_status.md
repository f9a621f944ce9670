# One user's metadata broke `cluster status`

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** `cluster status` and `cluster up` failed.
- **Cause:** The status had every unfinished query's metadata in one message.
- **Fix:** Beyond 4 MiB, it has only a query's ID, owner, name and progress.
- **Test:** `test_listings_with_much_metadata_come_in_pages`
