# A TTree skim with brackets in a name was unreadable

- **Found by:** an independent model that tested derived data.
- **Symptom:** The complete skim replaced an intact one, and its branch `pos[3]` was reported as corrupt.
- **Cause:** The leaf title became `pos[3][3]`, which declares nine values.
- **Fix:** In a TTree, `pos[3]` is stored as `pos_3`. The executor also checks that each file's index has every column
  and row.
- **Test:** `tests/unit/test_skim_schemas.py`.
