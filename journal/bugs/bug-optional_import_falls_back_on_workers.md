# An optional import fell back on the workers

**Found by** an independent model that tested analyses.

**Symptom.** A module imported a package that only the client had inside `try`, and the query completed with the
fallback.

**Cause.** The reference import has the client's packages, and executors did not notice a failed import.

**Fix.** [Each executor checks its own import](executor-import-check.md). The client also sends the names of its
installed packages, and a finder at the end of `sys.meta_path` reports those that the user's code misses. Inside a
function that refuses the query. At a top level it only names the cause of a differing variable, since modules often try
to import plotting packages that the analysis never uses.

**Test.** The two tests of a package that only the client has in tests/unit/test_import_check.py.
