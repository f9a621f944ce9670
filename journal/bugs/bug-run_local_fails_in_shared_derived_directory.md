# `run_local` failed in a `derived_directory` that another user had used

- **Found by:** an independent model that tested the fixes of derived data.
- **Symptom:** `PermissionError`, after the whole run.
- **Cause:** The new [lock file](bug-local_replacement_is_not_atomic.md) belonged to the first user, and was opened for writing.
- **Fix:** Another user's file is opened for reading. If it cannot be locked, the run goes on without it, as before.
- **Test:** `tests/unit/test_local_replacement.py`.
