# A worker's full disk was reported as "Bad file descriptor"

- **Found by:** an independent model that tested the core under load.
- **Symptom:** A query whose code the worker had already stored failed without naming the cause.
- **Cause:** The output of an executor that exited at its start was read after its pipe had been closed.
- **Fix:** It is read first.
- **Test:** `test_executor_that_cannot_create_its_directory_reports_the_cause`
