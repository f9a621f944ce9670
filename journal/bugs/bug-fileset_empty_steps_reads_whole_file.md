# Empty `steps` selected a whole file

- **Found by:** an independent model that tested the clients.
- **Symptom:** Batches from coffea's `slice_chunks` counted the same events again.
- **Cause:** An empty list was taken for an absent key.
- **Fix:** It is refused like any `steps` that do not cover the file.
- **Test:** `tests/unit/test_file_lists.py`
