# The page stacked measured data as a background

- **Found by:** the fixes of values and pages.
- **Symptom:** `data_mu` beside `data_e`, and `data_2018ABCD`, were not drawn as data.
- **Cause:** The new rule for names took any one-letter suffix for a period, which demotes other suffixes, and took
  `ABCD` after a year for the estimation method.
- **Fix:** Only a capital letter is a period, and `ABCD` is the method only directly after `data`.
- **Test:** `test_backgrounds_that_are_estimated_from_data_are_not_data`.
