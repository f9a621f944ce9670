# A sample missed most large files among many small ones

- **Found by:** the clients and connectors.
- **Symptom:** With 10 large and 600 small files, `sample=0.01` took nearly all events from two large ones. The others
  had estimates of 0 with an error of 0.
- **Cause:** The groups of the sample had equal numbers of chunks, not of events.
- **Fix:** In plan version 4, the groups have equal numbers of events, and each contributes one range, which may span
  files. Taking one chunk from each such group was rejected: small files could not supply their share. Stored queries
  keep their version and their sample.
- **Cost:** A range need not start at a cluster boundary, so a large sample may have up to twice as many chunks and read
  up to twice as many baskets.
- **Test:** `test_sample_is_spread_over_the_events_of_files_of_any_size`.
