# A stop during a failover dropped finished chunks

- **Found by:** an independent model that tested the core.
- **Symptom:** The stopped query lacked chunks whose outputs a running site held.
- **Cause:** The stop waited only for the claims that the new leader already knew.
- **Fix:** It first waits up to 4 s for the plan and the sites. On a loaded machine, the script then still failed once,
  probably because its 8 MB outputs exceeded the 4 s of the flush, so that wait now grows with their size.
- **Test:** `test_stop_during_a_failover_saves_the_finished_chunks`
