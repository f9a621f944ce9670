# One user's metadata broke everyone's listings

- **Found by:** an independent model that tested the system under stress.
- **Symptom:** `list_datasets`, `list_queries` and `submit` of a glob failed for every user.
- **Cause:** A listing was one message, which is limited to 64 MiB.
- **Fix:** Listings come in pages of about 4 MiB. `submit` asks only for the names.
- **Test:** `test_listings_with_much_metadata_come_in_pages`
