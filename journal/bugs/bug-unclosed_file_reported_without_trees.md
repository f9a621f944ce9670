# An unclosed file was reported to have no trees

- **Found by:** an independent model that tested public reports.
- **Symptom:** The registration of a killed job's output failed with "its trees are: none".
- **Cause:** A directory without a key list was taken for an empty one.
- **Fix:** The error says that the file was not closed, and how ROOT recovers it. Recovery itself is not implemented.
- **Test:** `tests/unit/events/test_unusual_files.py`
