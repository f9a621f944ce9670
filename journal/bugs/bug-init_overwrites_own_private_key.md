# A repeated init overwrote a host's own key

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** After an edit of `[tls]`, `init` replaced the key, certificate and authority at those absolute paths.
- **Cause:** Once edits were kept, the edited configuration also decided where `init` wrote. An edited `name` likewise
  made it write into another node's directory.
- **Fix:** `init` writes only the default files, in the directory of the name that the topology gives.
- **Test:** `tests/unit/test_edited_node_paths.py`.
