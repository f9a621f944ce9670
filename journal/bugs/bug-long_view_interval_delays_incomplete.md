# A long `view_interval` delayed `incomplete`

- **Found by:** an independent model that reviewed the design.
- **Symptom:** The query stayed `running` for an hour after its last readable chunk.
- **Cause:** The verdict waits for the commit of all batches, which waited for the interval.
- **Fix:** Batches are committed within 2 s once only blocked chunks remain.
- **Test:** `test_query_without_live_views_ends_as_incomplete`
