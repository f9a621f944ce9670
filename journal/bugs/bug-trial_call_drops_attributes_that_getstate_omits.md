# After a trial call, an object lost the attributes that its `__getstate__` omits

**Found by** an independent model that tested the fixes of script state.

**Symptom.** A calibration was silently skipped.

**Cause.** [Comparing those attributes](bug-change_outside_pickled_state_dropped.md) made the object count as changed, and its own pickle
then replaced the complete one.

**Fix.** They are not compared, as in 188a457.

**Test.** `test_change_is_shipped` in tests/unit/test_hidden_module_state.py.
