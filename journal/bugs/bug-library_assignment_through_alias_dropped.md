# An assignment to a package through an alias was dropped

**Found by** an independent model that tested the fixes of analysis code.

**Symptom.** `mixins = Schema.mixins; mixins["X"] = ...` and `rcParams.update({...})` had no effect on the workers.

**Cause.** Only imported names were resolved, and a mapping that is no plain dict needed a literal subscript.

**Fix.** A name that is assigned a dotted name stands for it, and the keys that `update` spells out count as subscripts.
An `update` of such a mapping with computed keys is a call like any other, and is not repeated.

**Test.** `test_assignment_to_an_installed_package_is_shipped_in_any_syntax` in tests/unit/test_import_check.py.
