# An emptied skim blocked the rerun of a combined skim

- **Found by:** an independent model that tested the clients and connectors with ordinary analyses.
- **Symptom:** After a tighter cut had emptied one sample's skim, a second stage that returns early without events was refused as a partial rerun.
- **Cause:** An [earlier source stayed one](bug-early_return_keeps_old_skim_of_sample.md) only if it had a chunk.
- **Fix:** Every input counts, as in `run_local`. The comparison of the events that were read still refuses an empty selection.
- **Test:** `test_emptied_skim_stays_a_source_of_a_common_skim`.
