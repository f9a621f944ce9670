# Pointer members of unsplit objects were misread

- **Found by:** an independent model that tested public reports.
- **Symptom:** A `char*` was a number, and members after an array of pointers had the bytes of that array.
- **Cause:** uproot reads one byte for the first and one array for the second. Nothing checked that an object fills its
  entry.
- **Fix:** `char*` is read as a string. Arrays of pointers, and counted pointers in split collections, are refused.
  `SizeCheckedModel` checks the size of every entry that uproot parses in Python. For its compiled reader, that covers
  the entries from which it derives the program.
- **Test:** `tests/unit/events/test_class_members.py`.
