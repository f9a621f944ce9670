# A module's temporary directory was the client's

**Found by** an independent model that tested the second fixes of analysis code.

**Symptom.** A top-level `tempfile.mkdtemp()` gave workers a path that they cannot write to, which fails the query.

**Cause.** Its name differs in each import, so it is shipped like an assignment.

**Fix.** The reference import records the paths that `tempfile` generates. A variable that differs only in those is left to each executor.

**Test.** `test_temporary_path_of_a_module_is_that_of_the_worker` in tests/unit/test_client_state.py.
