# A small skim failed although workers with room were never tried

- **Found by:** an independent model that tested the fix of `unstartable_small_query_never_ends`.
- **Symptom:** With chunks of 5.5 s and three full disks among six workers, the query failed.
- **Cause:** A site gave up after three workers and 10 s, and each later round tried the same three.
- **Fix:** Workers that have not failed go first in every round. A site gives up before it has tried all only after 120 s.
- **Limit:** Without that bound, a chunk of 20 s that exceeds its user's share would fail after 3 hours on 600 workers.
- **Test:** `test_chunk_reaches_the_only_worker_that_can_start_it`
