# A command line with a password was sent to the cluster

**Found by** an independent model that tested the fixes of script state.

**Symptom.** A database URL was stored with a query that never read it.

**Cause.** Arguments were sent if any shipped method named `parse_args`.

**Fix.** [They are never sent](bug-option_read_in_function_has_default.md). The finder's probe reads `sys.argv` in the analysis, so it is
now refused instead of finding nothing: an empty list there was the original bug.

**Test.** `test_function_that_reads_the_arguments_of_the_script_is_refused` in tests/unit/test_script_state.py.
