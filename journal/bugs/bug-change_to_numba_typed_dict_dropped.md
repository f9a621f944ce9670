# A change to a typed container of numba was dropped

**Found by** an independent model that tested the second fixes of analysis code.

**Symptom.** An assignment to an item of a module's `numba.typed.Dict` or `List` had no effect on the workers.

**Cause.** Its digest covered only an opaque address.

**Fix.** Its items are hashed, and a changed container is pickled as its types and items. Refusing it had stopped every memo that a trial
call filled. The executor compares copies of the items, so it still refuses a count from a trial call.

**Test.** tests/unit/test_typed_containers.py.
