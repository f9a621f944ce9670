# A module that a function imported had no arguments

**Found by** an independent model that tested the fixes of script state.

**Symptom.** Its options had their defaults.

**Cause.** The client had not imported it, so nothing was compared.

**Fix.** [Reading them is refused](bug-option_read_in_function_has_default.md).

**Test.** `test_function_that_reads_the_arguments_of_the_script_is_refused` in tests/unit/test_script_state.py.
