# An entry list is refused for one of two data sets that share files

- **Found by:** an independent model that tested the fixes of inputs and derived data.
- **Symptom:** `low` and `high` have the same files and different cuts. A query of `low` alone is refused if the list
  names a file only for `high`. That needs ranges, or an `EntryList` of a query that did not read every file. 188a457 accepted it.
- **Cause:** The refusal of [moved files](bug-entry_list_drops_files_of_merged_dataset.md).
- **Why it stays:** The ranges `(x, a)` and `(y, b)`, with a query of `x = {a, b}`, are the input in both cases. If `x` has
  gained `b`, accepting them silently drops selected events. A range does not record which files its data set had, so no
  rule accepts only the harmless case. Comparing the catalog's entries would not cover filesets or `run_local`.
- **Objection:** A second model noted that an `EntryList` could record the files that its query did not read, as empty items.
  That is true, but executors build it from their chunks alone, and a query with `entries=` has dropped those files from its
  manifest. Marking such lists and accepting them would bring the silent omission back for them. The refusal stays.
- **Change:** The message now names both cases, and the filter that makes the query unambiguous at the price of the content check.
- **Test:** `test_refusal_for_datasets_that_share_files_names_a_filter_that_works`; the refusal of an `EntryList` is an
  expected failure beside it.
