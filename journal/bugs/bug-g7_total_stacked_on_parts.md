# A total was stacked on its parts

- **Found by:** an independent model that drove the pages in Chromium and compared them with the Python API.
- **Symptom:** `{"met": total, dataset: {"met": part}}` gave a ratio of 0.5.
- **Cause:** Outputs were grouped by their keys without the data set's name, and the total has the same remaining keys.
- **Fix:** The position of the data set key is part of a histogram's group, which also separates `["met"][dataset]` from
  `[dataset]["met"]`. Numbers are separated where they would share a cell. Beside a total, the title of the parts ends
  in "by data set".
- **Test:** `tests/cluster/web/test_plot_values.py`, `tests/unit/test_web_slices.py`.
