# A script's assignment to the standard library was dropped

**Symptom.** After `statistics.fmean = ...` in a script, workers used the original.

**Cause.** The standard library was exempt, since most assignments to it, such as `sys.stdout` or `sys.path`, describe the client's process.

**Fix.** An assignment is repeated if the analysis names the attribute, except in the six modules that hold such state.

**What remains.** One that only library code reads is dropped. Repeating all would also change the executor's own code, and refuse values without a pickle that no analysis uses.

**Test.** `test_assignment_to_the_standard_library_is_shipped_if_the_analysis_names_it` in tests/unit/analysis_state/test_import_check.py.
