# A command line that a module saves and restores was sent

**Found by** an independent model that tested the repairs of script state.

**Symptom.** `saved = sys.argv[:]` around an import of ROOT put a password into the query.

**Cause.** The import reads that variable, and it differs from a new import's.

**Fix.** A copy of the command line is not shipped unless the analysis names it, and neither is a value that holds the argument of
an option such as `--token`.

**Test.** `test_unused_copy_of_the_command_line_is_not_sent` in tests/unit/test_hidden_module_state.py.
