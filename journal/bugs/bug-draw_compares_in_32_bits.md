# `draw` compared float32 branches in 32 bits

- **Found by:** an independent model that tested clients.
- **Symptom:** `x > 0.3` and `x * 1 > 0.3` selected different events. A fixed-size array times a value per event failed.
- **Cause:** Comparisons did not widen their operands, and numpy aligns the last axes of arrays without variable-length
  lists.
- **Fix:** Every operator goes through `apply_elementwise`, which aligns the event axes and which aliases share, and
  `compute_operation`, which widens.
- **Test:** `tests/unit/test_expressions.py`.
