# A filtered query was in both lists of the cluster page, or in neither

- **Found by:** an independent model that drove the pages in Chromium and compared them with the Python API.
- **Symptom:** After `resume()` it was in both for 7 s, and after its end in neither for 9 s.
- **Cause:** The search result was cached for 10 s, while the active queries were fetched every second.
- **Fix:** The search is repeated when a matching query starts or ends, and an active query is never listed as ended.
- **Cost:** One more search for each such change.
- **Test:** `tests/cluster/web/test_page_updates.py`.
