# A stopped skim's recorded replica stayed empty

- **Found by:** the simulator, with seed 2000760 and added disk faults.
- **Symptom:** The file had its three copies, but one was on a substitute that only the leader's memory named.
- **Cause:** The recorded node was full during the repair. An audit without a failed copy was not repeated.
- **Fix:** Audits continue, less and less often, while an attached replica of a saved file lacks it.
- **Test:** `tests/unit/test_derived_repair.py`.
