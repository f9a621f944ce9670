# One empty skim failed queries of all samples

- **Found by:** an independent model that tested the fixes of derived data.
- **Symptom:** An analysis that needs events raised, although its query wrote nothing.
- **Cause:** The first fix of bug-query_of_empty_input_keeps_old_skim.md forced `empty_files=True` on every reader of
  such a skim.
- **Fix:** The empty call is made only for writers, may raise, and adds no output.
- **Test:** `tests/cluster/test_skim_replacement.py`.
