# A refined entry list gave one data set's events to another

- **Found by:** an independent model that tested the changes to skims, entry lists, friends and catalogs.
- **Symptom:** `low` and `high` share a file, and no event of `high` is selected. With a refined list, a query of both processed
  the events of `low` twice. 188a457 did too.
- **Cause:** `high` had no chunk, so the list did not name it. It passed for a renamed data set, whose files are matched by content.
- **Fix:** The list's [shared files](bug-entry_list_refused_for_datasets_that_share_files.md) name it. A data set of the list's own query gets only its own entries.
- **Cost:** To apply one data set's list to another of the same query, give that one a new name.
- **Test:** `test_dataset_without_a_selection_does_not_get_that_of_another`.
