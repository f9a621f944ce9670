# An `njit` argument that reads a dict in `objmode` was refused

- **Found by:** an independent model that tested the fixes of values and pages.
- **Symptom:** `TypeError`, where 188a457 gave the sum.
- **Cause:** The [checked copy](bug-jit_helper_argument_reads_out_of_bounds.md) is cached by the helper's values, and a
  dict cannot be described.
- **Fix:** Such a helper's copy is cached by its identity, as numba does.
- **Test:** `test_numba_helper_that_is_an_argument_can_read_a_dict_in_object_mode`.
