# A failed chunk waited for a site that never got it

- **Found by:** the simulator, in seed 78871 at bba71e8.
- **Symptom:** A query made no progress. Its last chunk had failed at site a, and sites b and c could not start the job.
- **Cause:** Two records of start-up errors disagreed. That of the readers lacked b, which had reported its error before
  the new leader had the job's plan, so the chunk waited for an attempt there. That of the scheduler had b, and avoided it
  while c had an error. Once that error expired, the chunk went to c, which stores its file.
- **Fix:** The scheduler avoids a site only if both records have it. With only this change, the seed passes at bba71e8.
- **Test:** `test_site_that_still_counts_as_a_reader_gets_chunks_while_another_fails`
