# Exports with other numbers of categories were split differently

- **Found by:** an independent model that tested the fixes of values and pages.
- **Symptom:** After `hadd`, the slices of a histogram with four axes lacked some jobs.
- **Cause:** The smallest fixed category axis was split, and its size can depend on the job's data sets.
- **Fix:** The first one is split.
- **Cost:** Programs find the slices of such a histogram under the labels of another axis.
- **Test:** `test_slices_do_not_depend_on_the_number_of_fixed_categories`.
