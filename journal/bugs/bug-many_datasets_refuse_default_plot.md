# The default plot of many data sets exceeded the bin limit

- **Found by:** an independent model that tested the latest fixes.
- **Symptom:** 60 data sets, each with a growing data set axis and 300 bins, were refused for 1,080,000 bins.
- **Cause:** Once [that axis gave the series](bug-comparison_adds_earlier_background_to_data.md), each data set was
  counted and allocated with the categories of all.
- **Fix:** Each has only its own series.
- **Test:** `test_bins_of_many_data_sets_count_once`.
