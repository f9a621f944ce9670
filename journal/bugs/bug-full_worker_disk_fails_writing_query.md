# A worker's full disk failed a query that writes files

- **Found by:** an independent model that tested the core.
- **Symptom:** The query failed at once, although another worker had space.
- **Cause:** `ENOSPC` in the analysis counted as the user's exception.
- **Fix:** `ENOSPC`, `EDQUOT` and `EIO` count as crashes, so the chunk is tried at other workers. The run's outputs are
  dropped.
- **Test:** `test_full_disk_in_an_analysis_is_retried_elsewhere`
