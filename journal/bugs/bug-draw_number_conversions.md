# `draw` made large uint64 values negative

- **Found by:** an independent model that tested public reports.
- **Symptom:** A uint64 of at least 2**63 went to the underflow bin.
- **Cause:** Every integer was cast to int64.
- **Fix:** A uint64 keeps its type. Integer arithmetic near the limits uses Python integers, and a result that fits
  neither int64 nor uint64 is an error. Falling back to float64 was rejected: `event % 2` would then depend on the other
  events of its chunk.
- **Test:** `tests/unit/test_expressions.py`.
