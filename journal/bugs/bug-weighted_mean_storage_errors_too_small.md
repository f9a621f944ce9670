# A weighted `Mean` histogram had the errors of unweighted entries

- **Found by:** an independent model that tested analyses.
- **Symptom:** With weights of 100, the errors of the TProfile were ten times too small.
- **Cause:** The storage has no sum of squared weights. Contrary to the first diagnosis, boost-histogram does not record
  a weighted fill of it either.
- **Fix:** The patched `fill` records it, and exports treat the variances as unknown: NaN with a warning in ROOT files,
  and no error bars in images. With the library patches switched off, nothing records it.
- **Test:** `tests/unit/test_export_with_root.py`.
