# A chunk that had failed at one site waited forever at a site with a full disk

- **Found by:** an independent model that tested the core.
- **Symptom:** The query never ended.
- **Cause:** This round excludes a chunk from a site at which it has failed. That site then could not redo outputs that
  the other could not log.
- **Fix:** Such exclusions are cleared, at most every 8 s. If the first site can never read the chunk, the query waits
  for disk space.
- **Test:** `test_site_retries_its_failed_chunk_if_the_other_site_cannot_log_it`
