# A change to `Snapshot.records` was ignored

- **Found by:** an independent model that tested the fixes of inputs and derived data.
- **Symptom:** After `snapshot.records = selection`, the output counted 4 rows and the skim had 10.
- **Cause:** [An earlier fix](bug-skim_sees_later_change_of_branch_in_place.md) builds the table when the `Snapshot` is created.
- **Fix:** A change of that undocumented attribute fails the query. [Storing it](bug-snapshot_with_added_field_gets_later_values.md) was wrong too.
- **Test:** `test_assignment_to_the_records_of_a_snapshot_is_refused`.
