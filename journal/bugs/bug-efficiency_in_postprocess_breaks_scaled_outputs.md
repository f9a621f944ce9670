# A ratio in `postprocess` made `scaled_outputs` raise

- **Found by:** the fixes of values and pages.
- **Symptom:** `passed / total` raised `TypeError` in a partial view.
- **Cause:** An earlier fix ran `postprocess` on the estimates, whose histograms have `Weight` storage.
- **Fix:** That of [postprocessed outputs](bug-postprocessed_outputs_scaled_again.md): it runs once, on the exact
  outputs.
- **Test:** `tests/unit/test_scaled_outputs.py`.
