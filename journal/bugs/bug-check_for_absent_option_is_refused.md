# A test for an absent option is refused

**Found by** an independent model that tested the repairs of script state.

**Symptom.** `"--debug" in sys.argv` in the analysis fails the query if the script has any argument. Release 188a457 ran it.

**Cause.** [Reading the command line is refused](bug-option_read_in_function_has_default.md).

**Fix.** None: a worker cannot know that the option is absent unless it gets the arguments, which may hold credentials. Test it at
the top level.

**Test.** `test_function_that_reads_the_arguments_of_the_script_is_refused` in tests/unit/test_script_state.py.
