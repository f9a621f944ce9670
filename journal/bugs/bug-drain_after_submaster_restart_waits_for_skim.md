# After a sub-master's restart, a worker's drain waits for much of a running skim

- **Found by:** an independent model that tested the recent changes to the daemons.
- **Symptom:** In a rolling restart, the drain of a worker does not return while the skim goes on saving other chunks. No data is at risk.
- **Cause:** The restart discards unsaved outputs, whose files stay on the workers. The leader cannot tell those from files that may still be
  saved, so the drain waits until their chunks are. A lost chunk is planned like any other, and each site runs its chunks in index order.
  In the execution logs of two runs, the drain waited for chunk 209 of 400, which had not run again; the sites had gone on with other ranges.
- **Status:** Open, and no fix was built. Ending the drain earlier would lose a file that is saved later. The fix is to run the chunks that a drain
  waits for first, which needs a priority in the leader's grants and in the sites' packets. It was found too late to verify such a change.
- **Test:** `tests/known_issues/scripts/drain_after_submaster_restart_waits_for_skim.py`, an expected failure. It passes without the restart.
