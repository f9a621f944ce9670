# Two short outages counted as one long one

- **Found by:** an independent model that tested the core.
- **Symptom:** A query ended `incomplete` a few seconds into its second outage.
- **Cause:** The timeout ran from a chunk's first failure, whatever had succeeded since.
- **Fix:** While failed chunks remain, every finished chunk restarts the timeout. Restarting it only for chunks of the
  same replica was rejected, since each URL is its own replica.
- **Cost:** A query with a corrupt file now ends `unavailable_timeout` after its last readable chunk.
- **Test:** `test_timeout_restarts_with_the_second_outage`,
  `test_query_completes_through_repeated_outages_that_are_shorter_than_its_timeout`
