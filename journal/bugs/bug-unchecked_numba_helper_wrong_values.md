# numba helpers of a compiled loop were unchecked

- **Found by:** an independent model that tested fast paths.
- **Symptom:** A difference of uint64 values wrapped around, and `boundscheck=False` read beyond a table.
- **Cause:** Helpers with `njit` or `register_jitable` kept numba's own pipeline.
- **Fix:** The copy that a loop calls checks its indexes and, unless it belongs to an installed package, raises for a
  negative unsigned difference. Other operations still wrap around, which [hashes
  need](bug-jit_refuses_uint64_hash_of_numba_helper.md).
- **Cost:** A hash whose subtraction must wrap around needs `np.subtract`.
- **Test:** `tests/unit/test_compiled_semantics.py`.
