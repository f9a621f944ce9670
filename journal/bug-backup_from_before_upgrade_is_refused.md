# A backup from before the upgrade was refused by every site

- **Found by:** an independent model that tested the fixes of derived data.
- **Symptom:** The restored master served nobody.
- **Cause:** Metadata without a cluster ID got a new random one at each restore.
- **Fix:** Metadata that has had an earlier term gets a constant ID.
- **Cost:** Two upgraded clusters have the same ID, so neither refuses the other's state directory. Their job tags still
  keep each from deleting the other's files.
- **Test:** `tests/unit/test_history.py`.
