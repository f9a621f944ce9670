# A comparison drew a growing `Integer` axis out of order

- **Found by:** an independent model that tested the fixes of values and pages.
- **Symptom:** The bins were 0, 1, -2, -1 if the earlier query had lower values.
- **Cause:** The page appended the earlier query's categories.
- **Fix:** It sorts those of an integer axis.
- **Test:** `test_compared_integer_axis_ascends`.
