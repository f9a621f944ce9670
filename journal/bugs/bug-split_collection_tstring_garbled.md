# The TStrings of a split collection were joined

- **Found by:** an independent model that tested public reports.
- **Symptom:** Each event had one string, with the size bytes of the others inside.
- **Cause:** uproot reads such a branch as one string per entry and ignores the stated size.
- **Fix:** It is read as a list of strings, as is a `char*` member. Every branch of strings is checked against its
  stated sizes.
- **Cost:** A stored index with members of classes, leaf lists, aliases or refused branches is rebuilt on first use.
  Raising `INTERPRETATION_VERSION` instead would have reread every file and discarded the indexes of derived files.
- **Test:** `tests/unit/events/test_class_members.py`, which reads 19 classes in four kinds of storage.
