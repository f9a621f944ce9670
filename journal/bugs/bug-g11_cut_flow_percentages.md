# A cut flow had wrong percentages

- **Found by:** an independent model that drove the pages in Chromium and compared them with the Python API.
- **Symptom:** The first row of a weighted cut flow read 99.9%, and a NaN row 0%.
- **Cause:** `1000 * x / x` can round to just below 1000, which was then rounded down. NaN arrived as null, which
  compares as 0.
- **Fix:** Equal values are 100%, and rounding down tolerates the error of the division. A column with a value that is
  not finite is a plain table.
- **Test:** `tests/cluster/web/test_plot_values.py`.
