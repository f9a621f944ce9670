# `cancel()` had no effect during or after a stop

- **Found by:** an independent model that tested the core.
- **Symptom:** It returned normally, and the query could still be resumed.
- **Cause:** The first request won, and any final status counted as success.
- **Fix:** A cancellation replaces a stop that is in progress, and cancels a stopped query. A query that ended by itself
  keeps its status and its result.
- **Test:** `test_cancellation_replaces_a_stop`
