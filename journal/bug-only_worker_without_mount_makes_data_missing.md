# Data is missing if every worker of its site lacks the mount

- **Found by:** an independent model that tested the core.
- **Symptom:** The query ends `incomplete`, although another site could read the files through the sub-master.
- **Cause:** The only readers of a replica are the sites that store it, as long as they have workers.
- **Status:** Open. Trying every site would multiply the wait for a hung mount by the site count while attempts are
  sequential. Stopping those workers, or restoring the mount, and then `resume()` completes the query.
- **Test:** `test_chunk_that_fails_at_every_worker_where_it_is_stored_goes_to_another_site`, expected to fail.
