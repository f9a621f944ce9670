# A change to a large cached table was dropped

**Found by** an independent model that tested the fixes of analysis code.

**Symptom.** After `get_table()[:] *= 2` on a cached array of 1.6 MB, workers used the original.

**Cause.** A result that is too large to send was compared without its floats.

**Fix.** Floats count, and so do the arrays, tables and histograms of the common libraries. A difference is refused.

An exact digest refused `np.exp(...)`, whose last bits differ between a client with AVX-512 and an executor. Arrays are
therefore compared by position-weighted means of their logarithms, in up to 1,024 blocks, within a few units of rounding.

**Test.** `test_change_to_a_cached_table_that_is_too_large_to_send_is_refused` in tests/unit/test_function_caches.py.
