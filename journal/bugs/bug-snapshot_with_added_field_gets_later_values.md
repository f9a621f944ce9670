# A `Snapshot` with an added field got later values

- **Found by:** an independent model that tested the latest fixes of derived data.
- **Symptom:** After `snapshot.records["x"] = ...`, its other fields had the later contents of a reused numpy array.
- **Cause:** Such an assignment discarded the copied table.
- **Fix:** It now fails the query, and the message says to change the array first.
- **Test:** `test_assignment_to_the_records_of_a_snapshot_is_refused`.
