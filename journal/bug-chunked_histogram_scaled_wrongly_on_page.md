# The page scaled a `ChunkedHist` wrongly

- **Found by:** an independent model that tested the clients, connectors and pages.
- **Symptom:** Its errors were six times too small, and a category that two data sets fill had one's factor.
- **Cause:** Executors recorded neither moments nor mixed paths for that class, but its slice is a `Hist` and is scaled.
- **Fix:** They record both, from `to_hist()`. The whole output stays unscaled, since stored results lack the record.
- **Cost:** One more conversion per chunk with moments, and per chunk of a query over several data sets. A query that
  was stored before this fix keeps the fault in its plots until it is rerun.
- **Test:** `test_chunked_histogram_has_the_moments_and_mixed_paths_of_a_histogram`.
