# Many data sets with a fixed process axis exceeded the series limit

- **Found by:** an independent model that tested the fixes of pages.
- **Symptom:** With 25 data sets as keys and a fixed axis of 10 processes, the default plot was refused for its 250 series.
- **Cause:** [Categories became the series](bug-page_adds_background_estimate_to_data_points.md) of such a plot, and each
  data set counted with every category, although it fills one.
- **Fix:** Beyond the limit, empty series are omitted. Summing each category over the data sets was rejected: a
  comparison with a query over other data sets would then match unequal sums by label.
- **Test:** `test_empty_series_do_not_count_toward_the_limit`.
