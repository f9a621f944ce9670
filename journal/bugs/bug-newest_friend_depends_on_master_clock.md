# The newest friend depended on the masters' clocks

- **Found by:** an independent model that tested derived data.
- **Symptom:** After a leader whose clock was ahead, queries read the older version.
- **Cause:** Versions were ordered by the wall clock at which their entries were prepared.
- **Fix:** The time is taken at the commit, and exceeds that of every existing version of the friend. A separate
  sequence number would have needed a new entry format, and a rule for older entries.
- **Test:** `tests/unit/test_input_matching.py`
