# An entry list was refused for one of two data sets that share files

- **Found by:** an independent model that tested the fixes of inputs and derived data.
- **Symptom:** `low` and `high` have the same files and different cuts. A query of `low` alone was refused if the list
  named a file only for `high`. That needs ranges, or an `EntryList` of a query that did not read every file. 188a457 accepted it.
- **Cause:** The refusal of [moved files](bug-entry_list_drops_files_of_merged_dataset.md). The list did not say whether
  `low` had the file when the entries were selected.
- **A wrong guess:** A first model held that no rule could accept only the harmless case, since the ranges `(x, a)` and `(y, b)`
  are the same in both. That is true of four fields, but the query that produces them knows more.
- **Fix:** A view's `EntryList` and its ranges carry the files that several of the query's data sets had, read or not. The refusal
  skips a file that its data set had then. For that, the manifest of a query with `entries=` keeps those files, without entries.
  No stored format changes.
- **Rejected:** Empty ranges, which users would see in `coverage`. Comparing the catalog's entries, which covers neither filesets
  nor `run_local`.
- **What stays refused:** Ranges that are rebuilt from their four fields, as from JSON. Those are ambiguous: if `x` has gained
  `b`, accepting them drops selected events. The message names a filter that makes them unambiguous.
- **Test:** `tests/cluster/test_shared_file_entries.py`, and `test_refusal_for_datasets_that_share_files_names_a_filter_that_works`.
