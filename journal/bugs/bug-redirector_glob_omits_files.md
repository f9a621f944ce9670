# A redirector's cache hid a new file from a glob

- **Found by:** an independent model that tested the clients.
- **Symptom:** `job*/out.root` omitted a file that had been looked for before it existed.
- **Cause:** A literal last component was checked with a `stat` at the redirector, which caches absence.
- **Fix:** If `stat` finds nothing, the directory is listed at each data server. The scan fails if the redirector then
  cannot open the file.
- **Test:** `tests/cluster/test_complete_listings.py`
