# A circular import ran twice

**Found by** an independent model that tested the fixes of analysis code.

**Symptom.** Two modules that import each other applied their changes to a package twice.

**Cause.** Modules that were imported before livehist are known only in the order in which they ended. The executor
started with the inner one, failed, and tried again.

**Fix.** A module that ended before one that its top level imports ran inside that one, which is therefore imported
first.

**Test.** `test_circular_import_runs_once_and_a_magic_call_may_have_keywords` in tests/unit/test_import_check.py.
