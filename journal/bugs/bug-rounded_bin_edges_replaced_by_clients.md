# Bin edges got the client's rounding

**Found by** an independent model that tested the fixes of analysis code.

**Symptom.** On a client with AVX-512, a module's axis from `np.logspace` no longer equalled the same expression in a
function, so adding the histograms failed.

**Cause.** [The executor's check](executor-import-check.md) replaced every value whose digest differed.

**Fix.** It keeps its own value, of any type, if that differs only in the last bits of its floats.

**Test.** `test_value_that_differs_only_by_rounding_stays_that_of_the_worker` in tests/unit/test_import_check.py.
