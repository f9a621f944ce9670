# A refresh ignored the edits of a file list

- **Found by:** an independent model that tested the clients and connectors.
- **Symptom:** After a line was added to `files.txt`, a refresh succeeded without that file.
- **Cause:** The client expands the list, and the catalog stored only its lines.
- **Fix:** The catalog also stores the path and a digest of each text list and JSON fileset, those of friends included.
  The client compares them before a refresh, and refuses it if one differs. The digest is of the parsed lines, or of the
  data set's own entry, so comments and other entries make no difference.
- **Rejected:** Reading the list again. A loop that writes `files.txt` for one sample after another is ordinary, and a
  refresh would then give every data set the last sample's files. An administrator's client would also send a local file
  of the owner's choice. Refusing a refresh without the list was rejected too: temporary lists are deleted, and a client
  that lacks the list has no edit to apply.
- **Cost:** Catalog entries have version 5. Earlier entries do not know their lists until they are registered again, and
  nothing in them tells a list's lines from patterns that were passed directly. A
  list that was reused needs `ignore_file_lists=True`.
- **Test:** `tests/cluster/test_edited_file_lists.py`
