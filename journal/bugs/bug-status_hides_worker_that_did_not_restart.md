# The status omitted a drained worker that did not return

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** The documented check of a rolling restart passed, and the next restart made data missing.
- **Cause:** Every drained worker counted as retired.
- **Fix:** A worker that was drained while it ran is listed as lost once it stops. Draining it again removes it.
- **Test:** `test_drained_worker_stops_without_repeated_chunks_and_is_lost_until_it_is_drained_again`
