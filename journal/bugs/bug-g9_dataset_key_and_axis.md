# A data set key with a data set axis showed one sample

- **Found by:** an independent model that drove the pages in Chromium and compared them with the Python API.
- **Symptom:** `{dataset: histogram with a data set axis}` had an empty stack and "No entries".
- **Cause:** With the keys as series, the axis defaulted to its first category, which only one data set fills.
- **Fix:** By default, a sample axis that only repeats the keys is summed, and any other is split into series.
- **Test:** `tests/cluster/web/test_plot_values.py`.
