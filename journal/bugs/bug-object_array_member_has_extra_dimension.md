# An array of objects had an extra dimension

- **Found by:** an independent model that tested public reports.
- **Symptom:** `TVector3 ends[2]` was a list that held one pair.
- **Cause:** uproot treats the branch as a member of a collection.
- **Fix:** Outside a collection, the outer list is removed after a check that its size is 1.
- **Test:** `tests/unit/events/test_class_members.py`.
