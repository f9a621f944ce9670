# An unstartable query with one chunk exceeded the liveness limit

- **Found by:** the simulator, in seed 2398 of a sweep. It was a side effect of `unstartable_small_query_never_ends`.
- **Symptom:** With three sites and `unavailable_timeout=10`, the query had not failed after 65 s.
- **Cause:** Each site in turn failed for 10 s, and up to 8 s of backoff, before it reported an error.
- **Fix:** A site reports after 3 s. The leader's timeout is at least 7 s, so a change of leader still fails no query.
- **Cost:** A site that cannot fetch a query's code for 3 s gets none of its chunks for 8 s.
- **Test:** `test_sites_that_cannot_start_a_chunk_are_tried_within_the_liveness_limit`
