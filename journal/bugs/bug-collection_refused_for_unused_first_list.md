# A collection was refused for a list that the analysis did not use

- **Found by:** an independent model that tested the fixes of inputs and derived data.
- **Symptom:** In a Parquet file, `Jet.pt` was refused if a shorter `Jet_bIdx` was the first `Jet_` column.
- **Cause:** [An earlier fix](bug-skim_with_own_counter_shifts_objects.md) compared an undeclared counter with that column only.
- **Fix:** The counter needs to fit one list of its collection. Each list is still compared when it is read.
- **Test:** `test_unused_list_of_other_sizes_does_not_affect_its_collection`.
