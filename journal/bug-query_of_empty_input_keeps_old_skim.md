# A query of a skim without rows kept the old rows of its output

- **Found by:** an independent model that tested derived data.
- **Symptom:** The query was complete, and later queries counted the 4,000 rows of the earlier selection.
- **Cause:** The only file had no entries and so no chunk. The analysis was never called, and declared no `Snapshot`.
- **Fix:** Before the publication, the analysis is called once on no events for each input without chunks, unless its
  other chunks have shown that it writes nothing. Only that call's data sets count. If it raises, and a data set of an
  earlier run would stay, the query fails. The call is not part of the plan, so no stored coverage changes. The first
  fix forced `empty_files=True`; see bug-empty_skim_fails_queries_of_other_samples.md.
- **Cost:** An edited analysis that raises without events, and whose only input is empty, still leaves its earlier
  output: nothing then shows that it writes one. In `run_local` that also holds for an unedited one.
- **Test:** `tests/cluster/test_skim_replacement.py`.
