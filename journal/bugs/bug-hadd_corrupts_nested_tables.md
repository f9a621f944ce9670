# `hadd` left nested tables unreadable

- **Found by:** an independent model that tested analyses.
- **Symptom:** A column of optional values or lists of records below a key was unreadable after `hadd`, which exited
  with 0.
- **Cause:** `hadd` looks for an RNTuple only in the top directory, and a TTree cannot hold these types.
- **Fix:** Each such table has a copy in the top directory, which `hadd` merges, and the export names it in a warning.
  The nested one stays, because programs read it from single exports; after `hadd` it holds only
  [a note](bug-hadd_of_nested_tables_doubles_rows_or_aborts.md) that names the copies.
- **Cost:** These tables are stored twice.
- **Test:** `tests/unit/test_export_with_root.py`.
