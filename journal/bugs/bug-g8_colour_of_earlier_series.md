# A series of only the earlier query had another's colour

- **Found by:** an independent model that drove the pages in Chromium and compared them with the Python API.
- **Symptom:** It looked like the earlier state of a different category, and had no legend entry.
- **Cause:** Each query assigned colours from the start of the palette.
- **Fix:** Such a series takes the next unused colour and gets a legend entry, unless it is part of a stack's total.
- **Test:** `tests/cluster/web/test_plot_values.py`.
