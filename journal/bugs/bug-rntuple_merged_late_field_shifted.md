# A late field of a merged RNTuple was shifted

- **Found by:** an independent model that tested public reports.
- **Symptom:** After `hadd`, its values moved to later entries and the last ones were lost.
- **Cause:** `hadd` stores the zeros before the first element index and keeps that index, so the zeros were added twice.
- **Fix:** Each cluster is padded only by the elements that it lacks, and any other difference from its entry count is
  an error. That check found that `hadd` of ROOT 6.40 writes too many zeros for a late `std::array`; ROOT crashes on
  that file, and livehist refuses the field.
- **Test:** `tests/unit/events/test_class_members.py`.
