# `submit` ignored two ways to name a tree

- **Found by:** an independent model that tested the clients and connectors.
- **Symptom:** The key `tree` of a data set, and the tree in `{"fileset.json": tree}`, had no effect.
- **Cause:** Unknown keys and the value of a JSON path were dropped.
- **Fix:** That value is the default tree. `tree` and its other spellings are refused with the right key; coffea
  filesets may have further keys, which stay ignored.
- **Test:** `tests/unit/test_file_lists.py`
