# A chunk that lacked memory left its site before the large worker had tried it

- **Found by:** an independent model that tested the core.
- **Symptom:** The chunk was listed as missing.
- **Cause:** It left a site after two attempts, like any crash, and did not return.
- **Fix:** The sites share its 12 attempts equally. A large worker among more small ones than that share may still not
  be tried.
- **Test:** `test_chunk_that_lacks_memory_is_tried_at_every_worker_of_a_site_before_it_leaves`
