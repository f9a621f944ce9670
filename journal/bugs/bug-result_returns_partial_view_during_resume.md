# `result()` returned the view of a resumed query

- **Found by:** an independent model that tested the core.
- **Symptom:** It returned a `queued` view with half of the events, and no error.
- **Cause:** The status was not checked again after waiting for the query's lock.
- **Fix:** The request's condition is checked after every wait.
- **Test:** `test_request_for_the_final_view_is_not_answered_with_that_of_a_resumed_query`
