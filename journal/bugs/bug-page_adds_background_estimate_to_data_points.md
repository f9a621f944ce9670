# The page added a background estimate to the data points

- **Found by:** the fixes of values and pages.
- **Symptom:** If the data set `data` also filled the category `fakes`, the name of another data set, the ratio was 14 /
  6 instead of 1.
- **Cause:** The sample axis was summed whenever all its labels were data set names.
- **Fix:** It is summed only if each output has no category but its own data set. Otherwise its categories are the
  series.
- **Test:** `test_category_that_data_fill_for_another_data_set_is_not_added_to_the_data`.
