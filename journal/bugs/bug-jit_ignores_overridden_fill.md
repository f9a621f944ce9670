# Compiled fills skipped an overridden `fill`

- **Found by:** an independent model that tested fast paths.
- **Symptom:** A subclass that clips its values got the unclipped bins.
- **Cause:** Compiled code writes the bins directly for every subclass.
- **Fix:** Such a histogram is refused, with the test that `fill_variations` uses. Calling the override with batches was
  rejected, because it may expect single values.
- **Test:** `tests/unit/test_compiled_semantics.py`.
