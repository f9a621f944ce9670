# An intact file was skipped as corrupt

- **Found by:** an independent model that tested the clients.
- **Symptom:** `skipbadfiles` left out a file with a branch name in Latin-1.
- **Cause:** Storing that name raised a `UnicodeEncodeError`, which counted as corrupt input.
- **Fix:** Such a name is decoded as Latin-1. Any other encoding error is an internal error, and neither it nor a
  crashed scanner, a timeout of one or an unsupported type is skipped.
- **Test:** `tests/unit/events/test_unusual_files.py`
