# A template whose working directory was deleted lost its library templates

- **Found by:** `test_corrections_are_loaded_once`, which failed in one of two runs of its directory.
- **Symptom:** A library template exited without a message, so every executor imported the library itself.
- **Cause:** The template of `run_local` kept the working directory of its first call, which was later deleted. A library template that
  had to compile a kernel, because numba's cache was cold, failed there.
- **Fix:** Templates change to the root directory, and a library template that fails prints its traceback.
- **Test:** `test_template_does_not_depend_on_the_working_directory_of_its_daemon`
