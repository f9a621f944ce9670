# `postprocess` divided unscaled by scaled sums

- **Found by:** the fixes of values and pages.
- **Symptom:** A normalized yield was ten times off, and not listed as unscaled.
- **Cause:** An earlier fix ran `postprocess` on the estimates, of which only some are scaled.
- **Fix:** That of [postprocessed outputs](bug-postprocessed_outputs_scaled_again.md): it runs once, on the exact
  outputs.
- **Test:** `tests/unit/test_scaled_outputs.py`.
