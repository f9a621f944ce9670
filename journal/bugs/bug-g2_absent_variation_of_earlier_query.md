# An earlier query showed another variation in place of one that it lacked

- **Found by:** an independent model that drove the pages in Chromium and compared them with the Python API.
- **Symptom:** With a data set axis that includes data, the earlier simulation had the contents of its first variation.
- **Cause:** Bin 0 stands in for an absent variation, so that data can be copied into it. Only the rows of data were
  overwritten.
- **Fix:** Every other row of that bin is cleared.
- **Test:** `tests/cluster/web/test_plot_values.py`.
