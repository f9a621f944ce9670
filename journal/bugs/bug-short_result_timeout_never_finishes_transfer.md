# A loop over `result(timeout)` never got a large result

- **Found by:** an independent model that read the code.
- **Symptom:** If the transfer took longer than the timeout, every call raised `TimeoutError`.
- **Cause:** Each call abandoned its transfer, and the next began anew.
- **Fix:** After such a timeout, the view is fetched in the background. A later call returns it if the query is unchanged.
- **Cost:** That transfer also happens if no call follows.
- **Test:** `test_result_that_outlasts_every_timeout_arrives_for_a_later_call`
