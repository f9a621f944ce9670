# One worker's full disk failed a query that writes a temporary file

- **Found by:** an independent model that tested the fix of `read_only_worker_disk_fails_query`.
- **Symptom:** The query failed if it used `np.save` or sqlite3, although another worker had space.
- **Cause:** Those report a full disk without an `errno`, so the exception counted as the analysis's own.
- **Fix:** Any exception is retried like `ENOSPC` if the scratch disk then has under 32 MiB free.
- **Limit:** A file that fills more than that and is deleted before the check still fails the query, if its library omits the `errno`.
- **Test:** `test_exception_without_errno_on_a_full_disk_allows_a_retry`
