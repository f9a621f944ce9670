# A skim of data and simulation failed if it had pairs

- **Found by:** an independent model that tested the changes to skims, entry lists, friends and catalogs.
- **Symptom:** As for [a selected collection](bug-skim_of_data_and_simulation_with_selected_collection_fails.md), with the tuples of `ak.combinations`, or a nested list without items.
- **Cause:** That fix skipped tuples, and chose the fields once for the whole column.
- **Fix:** Tuples of equal length are aligned by position. Each untyped list takes the fields of the widest template that has some.
- **Test:** `test_records_in_tuples_keep_their_own_fields`, `test_nested_list_without_items_fits_records_with_different_fields`.
