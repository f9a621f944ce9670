# A query with few chunks never ended if no worker could start it

- **Found by:** the model that fixed `recovered_site_with_long_chunk_fails_query`, in the simulator and on three sites.
- **Symptom:** With 24 workers per site and one chunk, or with slow attempts at three sites, the query ran forever.
- **Cause:** It needed every worker of every site to fail twice, but nothing sent the chunk to a worker or site that had
  not failed. Once a backoff expired, the placement preferred the same ones again.
- **Fix:** After a failure, chunks go to workers, and then sites, that have not failed yet. A site reports an error and
  returns its chunks once all its workers have failed, or at least three over 120 s while no other has a chunk. Only the
  leader applies `unavailable_timeout`, so the sites' timeouts no longer add up.
- **Later:** Those 120 s [no longer end the search](bug-skim_fails_although_untried_workers_have_room.md).
- **Test:** `test_query_with_fewer_chunks_than_workers_fails`, `test_chunk_reaches_the_only_worker_that_can_start_it`
