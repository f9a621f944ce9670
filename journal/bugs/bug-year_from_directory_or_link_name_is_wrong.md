# A year from the name of a directory is another on workers (open)

**Found by** an independent model that tested analysis code.

**Symptom.** `"UL2018" in os.getcwd()` inside a function is false, as is the same test of `__file__` or of a link's target. At a module's
top level, the result is the client's.

**Cause.** An executor has copies of the files in a private directory.

**Fix.** None. The same string is used to open files, for which it must be the worker's, and to read a name, for which it must be the
client's, and a substring test of a `str` cannot be observed. Both hold only if the files are mounted at the client's paths. Those may be
the worker's installation or storage, and a kernel with only Landlock has no mounts. Refusing every analysis that reads `__file__` or the
working directory would refuse the usual way to open a shipped file.

**Test.** An expected failure in tests/unit/test_open_analysis_bugs.py.
