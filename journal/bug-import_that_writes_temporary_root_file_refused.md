# An import that writes a temporary ROOT file is refused

**Found by** an independent model that tested the repairs of code shipping, sets and hash secrets.

**Symptom.** The submission fails although the script has modified nothing. Release 188a457 ran it only where workers saw the client's `TMPDIR`.

**Cause.** [The contents are compared](bug-file_in_temporary_directory_of_module_ignored.md), and each ROOT file has a UUID and a time.

**Fix.** None yet. Without the comparison, a file that the script has rewritten would be ignored silently. Write the file inside a cached function.

**Test.** An expected failure in tests/unit/test_open_analysis_bugs.py.
