# A rolling restart was refused right after a worker had returned

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** In a cluster of two workers, the second drain failed with "fewer than 2 other nodes".
- **Cause:** A restarted worker counted as draining until its new record was committed, up to 1 s later.
- **Fix:** A worker that is attached with a new incarnation is not draining, and each drain request checks that first.
- **Test:** `test_restarted_worker_can_take_the_files_of_the_next_drain_at_once`
