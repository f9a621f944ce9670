# An entry list was refused for a subset of its samples if one was empty

- **Found by:** an independent model that tested the changes to skims, entry lists, friends and catalogs.
- **Symptom:** A list of `data`, `dy` and `qcd` was refused for `dy` and `qcd`, if `qcd` had no event to process. 188a457 accepted it.
- **Cause:** The list did not name `qcd`, which could then be `data` with [changed files](bug-entry_list_omits_changed_file.md) under a new name.
- **Fix:** A view's `EntryList` also records its query's data sets without chunks.
- **Limit:** Ranges do not. Filter them by `dataset`, or omit the empty sample.
- **Test:** `test_dataset_without_chunks_is_no_renamed_dataset`.
