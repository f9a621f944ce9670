# A query of a skim without rows kept the old rows of its output

- **Found by:** an independent model that tested derived data.
- **Symptom:** The query was complete, and later queries counted the 4,000 rows of the earlier selection.
- **Cause:** The only file had no entries and so no chunk. The analysis was never called, and declared no `Snapshot`.
- **Fix:** A query that reads a skim without rows gets `empty_files=True`, also in `run_local`. A new plan version would
  have done the same with more stored state.
- **Cost:** The analysis is called once with no events, and for the empty files of the query's other data sets.
- **Test:** `tests/cluster/test_skim_replacement.py`.
