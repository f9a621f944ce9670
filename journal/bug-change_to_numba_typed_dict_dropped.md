# A change to a typed container of numba was dropped

**Found by** an independent model that tested the second fixes of analysis code.

**Symptom.** An assignment to an item of a module's `numba.typed.Dict` or `List` had no effect on the workers.

**Cause.** Its digest covered only an opaque address.

**Fix.** Its items are hashed. It cannot be pickled, so a change is refused. Other objects that show nothing but their
`repr`, such as `threading.local`, remain undetected.

**Test.** `test_change_to_a_typed_list_is_refused` in tests/unit/test_import_check.py.
