# Trial queries kept their whole manifests in memory

- **Found by:** an independent model that tested the changes to skims, entry lists, friends and catalogs.
- **Symptom:** Each query with `max_events` and a friend on 10,000 files kept 6 MB in the master and in the client.
- **Cause:** A plan kept all files to find the [shared ones](bug-entry_list_refused_for_datasets_that_share_files.md) on demand, and the caches counted only its chunks.
- **Fix:** It finds them at once and keeps only their names, which the caches count.
- **Cost:** The plan of a query of several data sets makes two more passes over their files.
- **Test:** `test_plan_of_a_trial_keeps_no_unread_file_and_counts_the_shared_ones`.
