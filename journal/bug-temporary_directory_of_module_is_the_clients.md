# A module's temporary directory was the client's

**Found by** an independent model that tested the second fixes of analysis code.

**Symptom.** A top-level `tempfile.mkdtemp()` gave workers a path that they cannot write to, which fails the query.

**Cause.** Its name differs in each import, so it is shipped like an assignment.

**Fix.** None yet. Create the directory inside a function, which may be cached.

**Test.** An expected failure in tests/unit/test_open_analysis_bugs.py.
