# An entry list was refused for its empty sample alone

- **Found by:** an independent model that tested the latest fixes.
- **Symptom:** In a loop over a list's samples, the query of one without events was refused. 188a457 did so too.
- **Cause:** A list that matches no file of a query is taken for that of other data.
- **Fix:** It applies, and selects nothing, if it [records](bug-entry_list_refused_for_subset_with_empty_sample.md) that each data set of the query had no chunks.
  One case of `test_dataset_without_a_selection_does_not_get_that_of_another` expected the refusal, and now expects no events.
- **Test:** `test_list_applies_to_its_dataset_without_chunks_alone`.
