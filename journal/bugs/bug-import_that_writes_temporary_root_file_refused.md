# An import that writes a temporary ROOT file was refused

**Found by** an independent model that tested the repairs of code shipping, sets and hash secrets.

**Symptom.** The submission failed although the script had modified nothing.

**Cause.** [The contents are compared](bug-file_in_temporary_directory_of_module_ignored.md), and each ROOT file has a UUID and a time.

**Fix.** Such a file cannot be told from one that the script has rewritten, and need not be: the client's content replaces the executor's,
for up to 16 MiB. That is refused if the executor still has the file open, since its reader holds the old offsets.

**Test.** `test_import_may_write_a_temporary_file_that_differs_each_time` and the next two tests in tests/unit/test_client_state.py.
