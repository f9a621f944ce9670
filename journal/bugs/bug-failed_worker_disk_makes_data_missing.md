# A worker's failed disk made data missing

- **Found by:** an independent model that tested the core.
- **Symptom:** Resubmitted queries ended `incomplete`.
- **Cause:** The worker reused a code directory that no longer existed, and each executor's exit counted as a crash of
  its first chunk.
- **Fix:** The directory is checked before each use. An executor that exits while it is being confined is a start-up
  error, which costs no attempt.
- **Test:** `test_code_that_has_vanished_from_the_disk_is_written_again`,
  `test_executor_that_cannot_create_its_scratch_directory_is_a_startup_error`
