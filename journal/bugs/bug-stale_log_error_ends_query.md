# An old log error could end a query as incomplete

- **Found by:** an independent model that read the code.
- **Symptom:** If a refused batch was discarded and the site's next chunk took over 60 s, the query ended with "the disk of
  the sub-master is full", although space had been freed.
- **Cause:** Only the next logged batch cleared the error.
- **Fix:** The query ends only while some sub-master's writes are failing, and no other site holds a chunk.
- **Test:** `test_log_error_ends_a_query_only_if_it_is_current`
