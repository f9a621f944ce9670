# Listing 5 million missing chunks ended the term

- **Found by:** an independent model that tested the system under stress.
- **Symptom:** Each leader stalled for over 10 s when the query timed out, and lost its term before the verdict.
- **Cause:** The reasons were built chunk by chunk on the event loop.
- **Fix:** At most 20,000 unreachable and 20,000 failed chunks get their own reasons. The others share a general one,
  which also bounds the stored record.
- **Test:** `test_reasons_of_many_missing_chunks_take_bounded_work`
