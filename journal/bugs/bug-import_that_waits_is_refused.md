# An import that waited for a command was refused

**Found by** an independent model that tested the fixes of script state.

**Symptom.** After 10 s without CPU time, it was taken for [a deadlock](bug-polars_at_import_hangs_submission.md).

**Cause.** A new interpreter has none of the client's objects, so it finds more differences.

**Fix.** Only a child without subprocesses, all of whose threads wait for locks, counts as deadlocked. The new interpreter recognizes the
globals of installed packages.

**Test.** `test_import_that_waits_stays_in_the_fork` in tests/unit/test_hidden_module_state.py.
