# One small worker made data missing

- **Found by:** an independent model that tested the core.
- **Symptom:** All three attempts of a chunk went to the only worker with too little memory.
- **Cause:** Crashes were counted without their worker.
- **Fix:** Each attempt goes to another worker, and the last to another site if there is one.
- **Memory:** A chunk that lacks memory is tried at up to 12 workers, since three could all be small.
- **Test:** `test_chunk_that_lacks_memory_is_tried_at_every_worker`,
  `test_retries_of_a_chunk_go_to_every_worker_in_turn`, `test_chunks_that_fail_at_one_site_go_to_another`
