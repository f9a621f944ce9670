# A log file of a split chunk was lost

- **Found by:** an independent model that tested the fixes of inputs and derived data.
- **Symptom:** A logging handler wrote to `output_directory`, and the chunk was split. The query was complete without a file.
- **Cause:** The discarded first call's file was deleted while the handler kept it open. The
  [check for open files](bug-open_file_in_output_directory_truncated.md) used psutil, which omits deleted ones.
- **Fix:** It reads the process's descriptors itself, and so refuses that analysis too. So it does if a subprocess, for which the
  call did not wait, still has a file open.
- **Test:** `test_open_file_that_was_deleted_is_refused`, `test_file_that_a_subprocess_still_writes_is_refused`.
