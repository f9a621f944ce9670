# Errors stayed on the page after their cause was gone

- **Found by:** an independent model that drove the pages in Chromium and compared them with the Python API.
- **Symptom:** The error of a deleted earlier query outlived the comparison. A selector that was changed during an
  outage left its error and a dimmed plot.
- **Cause:** The overlay published errors past the page's own list, so nothing removed them. A failed slice request was
  not repeated, and a complete query is not polled.
- **Fix:** The overlay's error is an item of that list, and ends with the comparison. Requests for slices, the query
  listing and the status are repeated until they succeed.
- **Test:** `tests/cluster/web/test_page_updates.py`.
