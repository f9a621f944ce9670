# The file's branches hid a friend's corrected jets

- **Found by:** an independent model that tested derived data.
- **Symptom:** `Friend({"Jet": corrected})` was accepted, and later queries read the uncorrected `Jet_pt`.
- **Cause:** Names were checked before collections were flattened and dots replaced.
- **Fix:** The stored names are checked too. A hidden column is refused unless it equals the file's branch, so a whole
  collection with one added field still works.
- **Test:** `test_friend_is_checked_under_its_stored_names`
