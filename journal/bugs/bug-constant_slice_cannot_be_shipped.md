# A module with a constant slice could not be submitted on Python 3.14

**Symptom.** `submit` raised `ValueError` for a large module with `values[:2]`.

**Cause.** Python 3.14 stores such a slice as a constant, which version 2 of `marshal` cannot write. That version was used because later ones depend on reference counts in Python 3.11.

**Fix.** An interpreter that has version 5 uses it.

**Test.** `test_large_module_with_a_constant_slice_is_shipped_with_bytecode` in tests/unit/shipping/test_module_changes.py.
