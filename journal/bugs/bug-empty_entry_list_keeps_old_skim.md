# A sample without selected entries kept its old skim

- **Found by:** an independent model that tested the fixes of derived data.
- **Symptom:** The query was complete, and later ones counted the earlier rows.
- **Cause:** That sample had no chunk, and the first fix covered only empty skims.
- **Fix:** See bug-query_of_empty_input_keeps_old_skim.md. The selection keeps one file of such a sample for the call.
- **Test:** `tests/cluster/test_skim_replacement.py`.
