# A forked client never found the next leader

- **Found by:** an independent model that tested the clients and connectors.
- **Symptom:** Its calls failed after a failover.
- **Cause:** It inherited pending probes without their threads, and never started others.
- **Fix:** A process with another ID discards the probes.
- **Test:** `test_forked_process_does_not_wait_for_the_probes_of_its_parent`
