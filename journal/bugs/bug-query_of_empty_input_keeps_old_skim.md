# A query of a skim without rows kept the old rows of its output

- **Found by:** an independent model that tested derived data.
- **Symptom:** The query was complete, and later queries counted the 4,000 rows of the earlier selection.
- **Cause:** The only file had no entries and so no chunk. The analysis was never called, and declared no `Snapshot`.
- **Fix:** Before the publication, the analysis is called once on no events for each input without chunks, unless its
  other chunks have shown that it writes nothing. Only that call's data sets count. If it raises, and a data set of an
  earlier run would stay, the query fails. The call is not part of the plan, so no stored coverage changes. The first
  fix forced `empty_files=True`; see bug-empty_skim_fails_queries_of_other_samples.md.
- **Cost:** If a query has no events at all and its analysis raises on the empty call, nothing shows what it writes. It then
  fails while any data set of its user that was made from that input has rows, even if it would write none.
- **Test:** `tests/cluster/test_skim_replacement.py`.
