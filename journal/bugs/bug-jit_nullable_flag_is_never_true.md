# `is True` was always false for a nullable flag

- **Found by:** an independent model that tested fast paths.
- **Symptom:** `event.trigger is True` selected no event of a nullable Parquet column.
- **Cause:** numba's `is` is constant false for operands of different types, here an optional bool and a bool.
- **Fix:** `is` unwraps optional operands: it is true if both are None, or if both have identical contents.
- **Test:** `tests/unit/test_compiled_semantics.py`.
