# An analysis that always crashed never failed

- **Found by:** an independent model that tested the core.
- **Symptom:** Every chunk was tried three times, and the query ended `incomplete`.
- **Cause:** The count of attempted chunks was taken for that of successful ones.
- **Fix:** Success is judged by outputs.
- **Test:** `test_query_fails_if_every_chunk_crashes`
