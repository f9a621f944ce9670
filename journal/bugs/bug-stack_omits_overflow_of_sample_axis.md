# The stack omitted the overflow of a sample axis

- **Found by:** an independent model that tested the clients, connectors and pages.
- **Symptom:** A data set that a fixed `process` axis does not list was in neither the stack nor the ratio.
- **Cause:** The flow bins of the series axis were dropped.
- **Fix:** A filled overflow of a category axis is the series `(other)`, as in ROOT exports.
- **Test:** `test_filled_overflow_of_the_sample_axis_is_a_series`.
