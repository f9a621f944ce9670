# Unscaled contents had a ratio at unequal coverage

- **Found by:** an independent model that drove the pages in Chromium and compared them with the Python API.
- **Symptom:** With scaling turned off, the ratio was 0.73 instead of absent.
- **Cause:** The check asked whether scaled contents exist, not whether they are shown.
- **Fix:** It takes the setting into account. A test that expected a ratio of 2 between a whole query and an unscaled
  half now expects none.
- **Test:** `tests/cluster/web/test_plot_values.py`.
