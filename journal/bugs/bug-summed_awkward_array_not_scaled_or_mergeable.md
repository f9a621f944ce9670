# A summed awkward array was neither scaled nor mergeable

- **Found by:** an independent model that tested analyses.
- **Symptom:** It kept its partial value beside scaled histograms, and had no copy for `hadd`.
- **Cause:** Both places accepted only numpy arrays.
- **Fix:** Both accept regular awkward arrays.
- **Test:** `tests/unit/test_scaled_outputs.py` and `tests/unit/test_export_with_root.py`.
