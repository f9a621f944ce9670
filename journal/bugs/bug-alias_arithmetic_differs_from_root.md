# Aliases differed from ROOT for NaN and for chains of powers

- **Found by:** an independent model that tested public reports.
- **Symptom:** `max(a, b)` was NaN where ROOT gives `a`, and `2^3^2` was 512 instead of 64.
- **Cause:** numpy's `maximum` propagates NaN, and Python's `**` groups from the right.
- **Fix:** A comparison of about 700 expressions with ROOT 6.40 also found `!x^y` and `atan2(y, 0)`. The functions now
  do what ROOT does, and the two forms of powers are refused without parentheses.
- **Test:** `tests/unit/events/test_formulas.py`.
