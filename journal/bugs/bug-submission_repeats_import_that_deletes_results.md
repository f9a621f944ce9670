# A submission deleted the results that the script had saved

**Found by** an independent model that tested analysis code.

**Symptom.** A module that empties its output directory when imported did so again at each submission.

**Cause.** The client's second import had write access to all of its files.

**Fix.** In that child, Python's functions skip the removal of an existing path, and write to a copy of an existing file. A read-only file
system would fail imports that work in an executor's private `/tmp`, and exists only on Linux. Commands and C code are therefore not
covered.

**Test.** tests/unit/test_file_protection.py, with the open form.
