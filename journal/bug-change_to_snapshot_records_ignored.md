# A change to `Snapshot.records` was ignored

- **Found by:** an independent model that tested the fixes of inputs and derived data.
- **Symptom:** After `snapshot.records = selection`, the output counted 4 rows and the skim had 10.
- **Cause:** [An earlier fix](bug-skim_sees_later_change_of_branch_in_place.md) builds the table when the `Snapshot` is created.
- **Fix:** That table is used only while `records` has the same layout.
- **Test:** `test_assignment_to_the_records_of_a_snapshot_is_stored`.
