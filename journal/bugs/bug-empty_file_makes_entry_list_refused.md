# A file without events made an entry list refused

- **Found by:** an independent model that tested the clients and connectors with ordinary analyses.
- **Symptom:** A list of two samples was refused for the glob of one, if that had a file without events. 188a457 accepted it.
- **Cause:** Such a file has no chunk, so no list names it, and it was taken for a [changed file](bug-entry_list_omits_changed_file.md) of the omitted sample.
- **Fix:** It counts as unmatched only if the list has its name, as after a selected file was emptied.
- **Test:** `test_file_without_entries_is_no_changed_file_unless_it_has_a_selected_name`.
