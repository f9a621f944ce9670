# A stop during a failover dropped finished chunks

- **Found by:** an independent model that tested the core.
- **Symptom:** The stopped query lacked chunks whose outputs a running site held.
- **Cause:** The stop waited only for the claims that the new leader already knew.
- **Fix:** It first waits up to 4 s for the plan and the sites, and then for all chunks that they report as finished.
  Waiting only for claimed ones failed in half of the runs: a batch that arrives before its site's first report leaves
  that report's claims undecided. The first guess was that large outputs had exceeded the 4 s of the flush. That was
  wrong, but the wait now grows with their size.
- **Test:** `test_stop_during_a_failover_saves_the_finished_chunks`
