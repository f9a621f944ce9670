# A module that used polars at its top level hung the submission

**Found by** an independent model that tested analysis code.

**Symptom.** It was refused after ten minutes.

**Cause.** The second import ran in a fork, which lacks the threads of polars' pool.

**Fix.** If the fork only waits for locks for 5 s, or crashes, a new interpreter repeats the import.

**Cost.** Each new version of such modules takes an interpreter's start and its imports.

**Test.** `test_import_that_does_not_survive_a_fork_is_repeated_in_a_new_interpreter` in tests/unit/test_hidden_module_state.py.
