# A download of a running skim failed when the query completed

- **Found by:** an independent model that tested the core under load and faults.
- **Symptom:** `query.download_files` raised a `ReadError` that said that every copy of a part was absent.
- **Cause:** The publication had combined the listed parts, and the next audit deleted them.
- **Fix:** After a `ReadError`, the client downloads the data set if this query has published it, which has all of those rows.
  Pinning the parts was rejected: a leader cannot know when a client has given up, and a failover would drop the pin.
- **Test:** `test_download_of_a_query_that_completes_meanwhile_gives_its_data_set` in `tests/cluster/test_derived_durability.py`.
