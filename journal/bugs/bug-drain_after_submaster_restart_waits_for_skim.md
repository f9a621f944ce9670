# After a sub-master's restart, a worker's drain waits for much of a running skim

- **Found by:** an independent model that tested the recent changes to the daemons.
- **Symptom:** In a rolling restart, the drain of a worker does not return while the skim goes on saving other chunks. No data is at risk.
- **Cause:** The restart discards unsaved outputs, whose files stay on the workers. The leader cannot tell those from files that may still be
  saved, so the drain waits until their chunks are. A lost chunk is planned like any other, and each site runs its chunks in index order.
  In the execution logs of two runs, the drain waited for chunk 209 of 400, which had not run again; the sites had gone on with other ranges.
- **Fix:** The drain gives up an unsaved file once no site has reported its chunk as finished for 20 s, and one more audit has found it unsaved.
  A run that lasts longer may still save it. Its writer's copy then exists, since a worker's own drain waits for its runs, and the check after that commit
  replaces the drained one. Only a pool worker's file can lose every copy that way, if all its holders are drained and removed during that run; it is then recomputed.
- **Not built:** A priority for the awaited chunks needs one in grants and in packets. A restart of the job is exact, but would end every long chunk at each drain.
- **Tests:** `tests/cluster/test_drain_after_submaster_restart.py`, `test_drain_ignores_an_abandoned_file_unless_it_has_been_saved`.
