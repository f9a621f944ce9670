# The page of a failed query did not follow its resumption

- **Found by:** an independent model that drove the pages in Chromium and compared them with the Python API.
- **Symptom:** The page stayed failed, and downloaded the old ranges.
- **Cause:** The feed treated `failed` as a status that cannot change. A page also kept the ranges that it was sent for
  offline use beyond their view.
- **Fix:** Only a complete or cancelled query ends the polling. Stored ranges are used only while their sequence is that
  of the view.
- **Cost:** The page of a failed query polls once a second, like that of a stopped one.
- **Test:** `tests/cluster/web/test_page_updates.py`.
