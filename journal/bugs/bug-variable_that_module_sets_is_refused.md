# A variable that a module sets itself was refused

**Found by** an independent model that tested the fixes of analysis code.

**Symptom.** After `os.environ["WORK"] = tempfile.mkdtemp()` at a top level, reading it was refused as undeclared.

**Cause.** Every variable whose value differed from the client's counted as [a
default](bug-environment_default_overrides_client_value.md).

**Fix.** Only one that the import first found unset does.

**Test.** `test_module_may_set_a_variable_to_a_new_value_in_each_import` in tests/unit/test_import_check.py.
