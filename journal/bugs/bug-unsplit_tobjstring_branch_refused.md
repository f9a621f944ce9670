# Unsplit `TObjString` and `TNamed` branches were refused

- **Found by:** the fixes of values and pages.
- **Symptom:** "uproot read 2 of the 14 bytes of an entry", although the value was right.
- **Cause:** uproot reads an object without a header through a copy of the cursor, so the new [check of entry
  sizes](bug-unsplit_pointer_members_misread.md) saw the original.
- **Fix:** The check uses the object's cursor.
- **Test:** `tests/unit/events/test_class_members.py`.
