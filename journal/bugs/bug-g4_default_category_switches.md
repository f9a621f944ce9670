# A live plot switched to another region

- **Found by:** an independent model that drove the pages in Chromium and compared them with the Python API.
- **Symptom:** On a growing axis that is filled from per-event labels, the shown category changed by itself, so bins
  fell.
- **Cause:** The default was the first category of each view, and a chunk that is earlier in the sequential order
  changes which one is first.
- **Fix:** A plot keeps its default category, and a map its data set, from view to view; only a nominal category that
  appears later replaces it. The terminal's plot had the same fault, and also keeps its histogram. Sorting the labels
  was rejected, since a new label can sort first.
- **Test:** `tests/unit/test_web_feed.py`, `tests/unit/test_terminal_plot.py`.
