# The caption swapped the flow bins of a descending axis

- **Found by:** an independent model that tested the fixes of values and pages.
- **Symptom:** Entries above the drawn range were called underflow.
- **Cause:** The page [reversed](bug-hadd_keeps_first_input_of_descending_axis.md) only the drawn bins.
- **Fix:** It exchanges the flow bins too.
- **Test:** `test_flow_of_a_descending_axis_is_that_of_the_drawn_one`.
