# numba helpers of a compiled loop were unchecked

- **Found by:** an independent model that tested fast paths.
- **Symptom:** A difference of uint64 values wrapped around, and `boundscheck=False` read beyond a table.
- **Cause:** Helpers with `njit` or `register_jitable` kept numba's own pipeline.
- **Fix:** The copy that a loop calls checks its indexes and, unless it belongs to an installed package, its arithmetic.
- **Cost:** A hash in such a helper that relies on wraparound raises `OverflowError` until it uses `np.multiply`.
- **Test:** `tests/unit/test_compiled_semantics.py`.
