# An `njit` helper that was an argument read out of bounds

- **Found by:** an independent model that tested the fixes of values.
- **Symptom:** Outside executors, an index beyond a table returned arbitrary memory. The helper also kept the global
  values of its first compilation.
- **Cause:** Only helpers that a loop names were replaced by [checked copies](bug-unchecked_numba_helper_wrong_values.md).
- **Fix:** An argument is replaced by the same kind of copy, which is reused until its code or values change.
- **Cost:** Each call describes the helper's values, as for other helpers.
- **Test:** `test_numba_helper_that_is_an_argument_is_checked_and_has_current_values`.
