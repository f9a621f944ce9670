# One worker's read-only disk failed a query that writes files

- **Found by:** an independent model that tested the core under load.
- **Symptom:** After ext4 had aborted its journal on one of two workers, a query with `output_directory` or a temporary file failed.
- **Cause:** `EROFS` counted as the analysis's own error, which it is for a path outside the scratch directory.
- **Fix:** After an exception, and after each run with `output_directory`, the daemon creates a file in the scratch directory. If that gives
  `EROFS` or `EIO`, the run is discarded as the node's fault. This also covers a library that replaces the error, or only prints it.
- **Cost:** One unlinked file for each such run.
- **Test:** `tests/unit/test_failed_scratch_disk.py`
