# An entry list dropped the files that had moved into another of its data sets

- **Found by:** an independent model that tested the clients, connectors and derived data.
- **Symptom:** A list was made on `ttbar` and `ttbar_ext`. After `ttbar` had gained the extension's files, a query with the
  list was complete without their events.
- **Cause:** In a data set that the list names, a file without an item counted as unselected, and `ttbar_ext` as omitted.
- **Fix:** Such a file is refused if an omitted data set has selected entries of its name or content. Applying those was
  rejected: overlapping data sets may have different cuts. Under a new name, files are matched by content as before.
- **Test:** `test_file_that_has_moved_between_the_datasets_of_an_entry_list_is_refused`.
