# TMatrixD and TVectorD branches were refused

- **Found by:** an independent model that tested public reports.
- **Symptom:** The query failed with "uproot raised ValueError".
- **Cause:** The AwkwardForth code that uproot generates for these classes does not compile.
- **Fix:** uproot's Python reader takes over, with the check of each entry's size. This also reads maps and matrices
  inside unsplit objects.
- **Test:** `tests/unit/events/test_class_members.py`.
