# The page scaled a `ChunkedHist` wrongly

- **Found by:** an independent model that tested the clients, connectors and pages.
- **Symptom:** Its errors were six times too small, and a category that two data sets fill had one's factor.
- **Cause:** Executors recorded neither moments nor mixed paths for that class, but its slice is a `Hist` and is scaled.
- **Fix:** They record both, from `to_hist()`. The whole output stays unscaled, since stored results lack the record.
- **Stored results:** Their moments cannot be rebuilt, and a resumed query would have those of only some chunks. Partials now
  have version 4, and the migration lists each `ChunkedHist` of an earlier one, which then has no estimate.
- **Cost:** One more conversion per chunk with moments, and per chunk of a query over several data sets.
- **Test:** `test_chunked_histogram_has_the_moments_and_mixed_paths_of_a_histogram`, `tests/unit/test_stored_chunked_histograms.py`.
