# Two modules with one name became one

**Found by** an independent model that tested analyses.

**Symptom.** Two configuration files that were loaded under one module name both had the values of the last.

**Cause.** A module was pickled by its name, even if `sys.modules` had another under that name.

**Fix.** A local module that its name no longer stands for is pickled by value.

**Test.** `test_two_modules_with_one_name_keep_their_own_values` in tests/unit/test_pickled_globals.py.
