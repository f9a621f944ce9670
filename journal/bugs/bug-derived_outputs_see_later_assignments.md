# Skims, friends and entry lists saw later assignments

- **Found by:** an independent model that tested the clients, connectors and derived data.
- **Symptom:** In a loop over variations, every `Snapshot` of `selected` got the last `selected["weight"]`.
- **Cause:** These outputs kept the caller's array, and the executor read it after the analysis had returned.
- **Fix:** They copy it at once; a `Snapshot` or `Friend` copies [all the columns that it stores](bug-skim_sees_later_change_of_branch_in_place.md).
  `TopK` had the same fault for awkward records. So had [`Column`](bug-columns_in_loop_get_last_values.md).
- **Cost:** The rows of all skims of a call are in memory together, until they are written.
- **Test:** `test_later_changes_do_not_reach_derived_outputs`.
