# A hash in a numba helper raised `OverflowError`

- **Found by:** the fixes of values and pages.
- **Symptom:** splitmix64 in an `njit` helper, which the manual recommends, no longer ran.
- **Cause:** The first fix of [unchecked helpers](bug-unchecked_numba_helper_wrong_values.md) checked all of their
  arithmetic.
- **Fix:** Helpers have numba's own pipeline again, with one check for unsigned subtraction.
- **Test:** `tests/unit/test_compiled_semantics.py`.
