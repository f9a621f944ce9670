# A flag was shipped without the resource that it stood for

**Found by** an independent model that tested the repairs of script state.

**Symptom.** After a trial call, workers skipped the loading of an evaluator and failed.

**Cause.** [Attributes that `__getstate__` omits were shipped](bug-change_outside_pickled_state_dropped.md).

**Fix.** That change was removed.

**Test.** `test_attribute_that_the_pickle_omits_stays_that_of_the_worker` in tests/unit/test_hidden_module_state.py.
