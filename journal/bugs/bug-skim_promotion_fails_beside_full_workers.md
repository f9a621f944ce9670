# A type promotion was only ever tried on three workers

- **Found by:** an independent model that tested the core under load.
- **Symptom:** With full disks on the three holders of a skim's parts, the query and every `resume()` failed, although
  another worker had room.
- **Cause:** Each round of a publication's task chose the three workers with most of its bytes. Recomputations did too.
- **Fix:** Later rounds choose the workers with the fewest failures in this publication. A required task is abandoned only
  once every worker has failed some task, so the number of attempts grows with the workers plus the tasks, not their product.
- **Cost:** A promotion that fails everywhere makes one attempt on each worker, for at most `chunk_timeout`.
- **Test:** `test_failed_promotion_is_tried_at_every_worker_before_it_is_abandoned`
