# `&` beside a comparison selected other events than ROOT

- **Found by:** the clients and connectors.
- **Symptom:** `nMuon > 1 & trigger` was parsed as `nMuon > (1 & trigger)`.
- **Cause:** Only the middle operands of a chained comparison were checked.
- **Fix:** Without parentheses, `&` and `|` beside a comparison are refused before submission, except for a test of
  constant bits. A first fix tested for boolean operands at run time, and missed flags that are stored as integers.
- **Test:** `tests/unit/test_expressions.py`.
