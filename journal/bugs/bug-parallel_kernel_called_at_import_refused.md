# A module that called a parallel kernel at its top level was refused

**Found by** an independent model that tested analysis code.

**Symptom.** The error was "the import crashed".

**Cause.** numba aborts a fork that uses GNU OpenMP again.

**Fix.** [A new interpreter repeats the import](bug-polars_at_import_hangs_submission.md).

**Test.** `test_import_that_does_not_survive_a_fork_is_repeated_in_a_new_interpreter` in tests/unit/test_hidden_module_state.py.
