# A small skim failed although workers with room were never tried

- **Found by:** an independent model that tested the fix of `unstartable_small_query_never_ends`.
- **Symptom:** With chunks of 5.5 s and three full disks among six workers, the query failed.
- **Cause:** A site gave up after three workers and 10 s, and each later round tried the same three.
- **Fix:** Workers that have not failed go first in every round. A site gave up before it had tried all only after 120 s,
  since a chunk of 20 s that exceeds its user's share would otherwise fail after 3 hours on 600 workers.
- **Second fix:** That bound still failed queries that an untried worker could run. A site now has no error until all its
  workers have failed. After 60 s of failures, the untried ones get duplicates of one chunk, as many at once as have failed.
- **Cost:** A query that no worker can start makes one attempt on each. With `speculation=False` it makes them one at a time.
- **Test:** `test_chunk_reaches_the_only_worker_that_can_start_it`, `test_slow_attempts_reach_every_worker_in_logarithmic_time`
