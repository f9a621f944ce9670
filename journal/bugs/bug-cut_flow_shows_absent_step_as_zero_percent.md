# A cut flow showed 0% for a step that a data set lacks

- **Found by:** an independent model that tested the fixes of values and pages.
- **Symptom:** Measured data had an efficiency for a generator match.
- **Cause:** An absent number is sent as 0, with an empty text.
- **Fix:** A cell without text has no percentage.
- **Test:** `test_absent_step_of_a_cut_flow_has_no_percentage`.
