# A worker's full disk made data missing

- **Found by:** an independent model that tested the core.
- **Symptom:** Resubmitted queries and running skims ended `incomplete`.
- **Cause:** An executor could not create its scratch directory, and its exit counted as a crash of its first chunk.
- **Fix:** That is a start-up error, which costs no attempt.
- **Test:** `test_executor_that_cannot_create_its_scratch_directory_is_a_startup_error`
