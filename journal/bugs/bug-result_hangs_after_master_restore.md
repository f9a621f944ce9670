# A handle waited forever after a restore

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** `result()` never returned for a query that had completed again.
- **Cause:** The handle waited for a sequence number that the restore had rolled back.
- **Fix:** A view request names the newest sequence that the handle has seen. The leader refuses it, naming the restore,
  if the query is older.
- **Test:** `test_handle_that_is_ahead_of_a_restored_master_is_refused`
