# A module skipped a correction at an absolute path that the worker lacks

**Found by** an independent model that tested analyses.

**Symptom.** `os.path.exists` at a module's top level was false on the workers, and the query completed without the
correction.

**Cause.** The reference import sees the client's files, and the executor tolerated the failed lookup on the assumption
that every difference had been shipped.

**Fix.** [Each executor checks its own import](executor-import-check.md). It takes the client's value, or refuses with
the missing path.

**Test.** The two tests of an absolute path in tests/unit/test_import_check.py.
