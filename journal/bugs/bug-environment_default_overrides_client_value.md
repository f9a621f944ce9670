# `os.environ.setdefault` hid the client's value

**Found by** an independent model that tested analyses.

**Symptom.** With `CUT=300` in the client's shell, a module's default of 100 was used without a refusal.

**Cause.** The read at the top level is tolerated, and later reads found the default.

**Fix.** The reference import reports the variables to which it gave other values than the client has. The executor
removes those from `os.environ` after its imports, so a later read is refused by name. A default that equals the
client's value stays.

**Test.** `test_default_that_a_module_gives_a_variable_does_not_hide_the_value_of_the_client` in
tests/unit/test_import_check.py.
