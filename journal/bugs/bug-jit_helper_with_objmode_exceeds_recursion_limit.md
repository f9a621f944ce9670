# A helper with `numba.objmode` raised `RecursionError`

- **Found by:** the fixes of values and pages.
- **Symptom:** Such a helper no longer compiled.
- **Cause:** The first fix of [unchecked helpers](bug-unchecked_numba_helper_wrong_values.md) gave them a pipeline
  without object mode.
- **Fix:** Their pipeline derives from numba's own.
- **Test:** `tests/unit/test_compiled_semantics.py`.
