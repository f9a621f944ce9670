# A new leader could publish a data set over a later version

- **Found by:** a model that read the publication code.
- **Symptom:** Not observed. If the leader is lost between a publication and `complete`, another query may replace the
  data set before the first one is finished.
- **Cause:** The first query then finds no entry with its own ID, and publishes again.
- **Fix:** A query waits while the writer of the current version is still running.
- **Test:** `tests/cluster/test_skim_replacement.py`.
