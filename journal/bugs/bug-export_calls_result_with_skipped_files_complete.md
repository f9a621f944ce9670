# An export called a result with skipped files complete

- **Found by:** an independent model that tested the clients, connectors and derived data.
- **Symptom:** After `skipbadfiles` had left out a file, the export had `is_complete: true` and did not name it.
- **Cause:** Such a file is not part of the data set's size, and the export compared only event counts.
- **Fix:** The export is marked as partial, and has `skipped_files`.
- **Test:** `test_result_with_skipped_files_is_not_exported_as_complete`.
