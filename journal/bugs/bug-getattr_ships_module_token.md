# A module's token was shipped if the analysis called getattr

**Symptom.** After `TOKEN = os.environ["TOKEN"]` in a module, any `getattr` in the analysis stored the token with the query.

**Cause.** Reflection made every changed variable count as used.

**Fix.** A changed variable is shipped only if the code names it, quotes it, or spells out a prefix or suffix. `None` and booleans are always shipped. Any other becomes a
`WithheldValue`, whose use fails the query even if the analysis catches the error or passes a default. Scripts' globals have the same placeholder.

The tests of that found another wrong result: a changed variable was not shipped if its only reader was a module that the client had not imported. Such modules' names now count.

**Test.** `test_variable_that_the_analysis_does_not_read_is_not_shipped`, `test_read_of_a_withheld_variable_fails_even_if_it_is_caught` and
`test_change_reaches_a_module_that_only_the_worker_imports` in tests/unit/shipping/test_module_changes.py.
