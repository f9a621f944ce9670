# The tree in `URL?#tree` was ignored

- **Found by:** an independent model that tested the clients and connectors.
- **Symptom:** A TChain's file list was read with the tree `Events`.
- **Cause:** The fragment was dropped with the parameters.
- **Fix:** It is parsed as the tree.
- **Test:** `tests/unit/test_file_lists.py`
