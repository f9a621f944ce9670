# A comprehension raised a false `UnboundLocalError` on Python 3.12

- **Found by:** the fixes of values and pages.
- **Symptom:** `[jet for jet in ...]` after a loop over `jet` failed if the first event had no jet.
- **Cause:** Python 3.12 saves and restores the outer variable, and the [check of unassigned
  variables](bug-jit_unassigned_variable.md) took that copy for a use.
- **Fix:** A copy passes the flag on, and only a real use tests it.
- **Test:** `test_comprehension_may_reuse_an_unassigned_name` on Python 3.12 or later, and
  `test_copy_of_an_unassigned_variable_raises_only_when_it_is_used` on any.
