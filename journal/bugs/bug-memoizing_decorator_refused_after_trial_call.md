# A memoizing decorator was refused after a trial call

**Found by** an independent model that tested the fixes of script state.

**Symptom.** Its cache held a model without a pickle.

**Cause.** [A decorator's attributes](bug-change_to_decorator_object_or_enum_member_dropped.md) had become variables.

**Fix.** One that has no pickle stays the executor's own.

**Test.** `test_change_is_shipped` in tests/unit/test_hidden_module_state.py.
