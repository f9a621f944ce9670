# An entry list was accepted for an emptied skim under another name

- **Found by:** an independent model that tested the changes to skims, entry lists, friends and catalogs.
- **Symptom:** A query of `user/dy` and `user/tt` was complete with half of the list's events after `tt` had lost all rows.
- **Cause:** [An earlier fix](bug-empty_file_makes_entry_list_refused.md) ignored an empty file with a new name, as every version of a skim has.
- **Fix:** It is ignored only beside a file of its data set that matches.
- **Test:** `test_file_without_entries_is_no_changed_file_unless_it_has_a_selected_name`.
