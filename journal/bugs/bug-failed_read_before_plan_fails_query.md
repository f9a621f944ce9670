# A failed read that reached a new leader before the plan failed its query

- **Found by:** simulator seed 1000764. It was never released.
- **Symptom:** The query ended as failed with an IndexError.
- **Cause:** The check for friends, added in this round, looked up the chunk in the empty plan that a job has until its
  manifests have loaded.
- **Fix:** Failures are ignored until then. The chunk is granted again, and loading the plan discarded them anyway.
- **Test:** `test_new_leader_ignores_failed_reads_until_it_has_loaded_the_plan`
