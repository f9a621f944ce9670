# On a full disk, an analysis's own exception ends its query as incomplete

- **Found by:** an independent model that tested the latest fixes.
- **Symptom:** If every worker that can run a chunk has less than 32 MiB free, a typo raises `IncompleteResultError` with the traceback, not
  `QueryFailedError`. No result is wrong. 188a457 raised the latter.
- **Cause:** [The retry for a full disk](bug-full_worker_disk_fails_query_with_temporary_file.md) cannot tell such an exception from those of numpy and sqlite3,
  which omit the error number.
- **Status:** Open, and no fix was tried. The retry stays, since without it one full disk fails correct queries.
- **Test:** `tests/known_issues/scripts/full_worker_disk_turns_exception_into_missing_data.py`, an expected failure.
