# A second short outage of the only capable site failed a query

- **Found by:** an independent model that tested the fix of `recovered_site_with_long_chunk_fails_query`.
- **Symptom:** One site could not start the query. The other was down twice for half of `unavailable_timeout`, and the query failed.
- **Cause:** The timeout ran from the first outage, since only a finished packet reset it.
- **Fix:** It also restarts while any site without an error is attached.
- **Test:** `test_timeout_restarts_when_a_site_without_an_error_returns`
