# A loop over `result(timeout=1)` missed a failover

- **Found by:** an independent model that tested the core.
- **Symptom:** Every call went to the silent leader.
- **Cause:** A call's deadline came before it was overdue, so no other master was asked.
- **Fix:** A call that times out starts the probes for the next one.
- **Test:** `test_call_that_times_out_before_it_is_overdue_still_finds_the_next_leader`
