# An argument after an option such as `--no-token` was replaced

**Found by** an independent model that tested the fixes of script state.

**Symptom.** The analysis silently parsed another year.

**Cause.** Arguments that looked like credentials were replaced before they were sent.

**Fix.** [Reading them is refused](bug-option_read_in_function_has_default.md).

**Test.** `test_function_that_reads_the_arguments_of_the_script_is_refused` in tests/unit/test_script_state.py.
