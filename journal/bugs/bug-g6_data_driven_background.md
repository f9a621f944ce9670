# A data-driven background was added to the data

- **Found by:** an independent model that drove the pages in Chromium and compared them with the Python API.
- **Symptom:** With `data`, `ttbar` and `data_driven_qcd` on a process axis, the ratio was 1.86 instead of 1.
- **Cause:** Every name that began with the word `data` counted as measured data, and so did every category under the
  key of a measured data set.
- **Fix:** `DataClassifier` decides for a plot's labels together. A word for a background estimate excludes a name; a
  period or no suffix includes it; another suffix counts only on an axis without such a name. A sample axis that has a
  data category overrides the key. A list of accepted suffixes alone was rejected, since it would stack `data_ZeroBias`.
- **Still open, without a possible fix:** `data_mu` beside `data_e`, two streams, and `data_mu` beside `data_loose`, a
  stream and a background estimate, give outputs and metadata that differ only in one word. Recording the filling data
  set does not help, since measured events fill both. Stacking such categories unless they are declared was the first
  fix, and [misplaced real streams](bug-page_stacks_measured_data_as_background.md); the manual of 188a457 promises that
  they are points. The legend shows each category's role, and a name such as `fakes` states it.
- **Test:** `tests/cluster/web/test_plot_values.py`, `tests/unit/test_web_slices.py`.
