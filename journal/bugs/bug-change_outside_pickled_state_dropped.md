# A change that an object's pickle omits is dropped (partly open)

**Found by** an independent model that tested analysis code.

**Symptom.** After `corrections.load_table(2018)`, workers used the import's table.

**Cause.** Digests came from the pickled state.

**Fix.** The attributes of a subclass of `defaultdict` are compared and shipped. For a class with `__getstate__`, two attempts were removed.
Comparing its attributes made a used object count as changed, and [its own pickle then lost
some](bug-trial_call_drops_attributes_that_getstate_omits.md). Shipping them too sent a password that the class omits on purpose, and a flag
without the evaluator that it stood for. Only the class knows which attributes are settings, and its `__getstate__` says that these are not.

**Test.** `test_change_is_shipped` in tests/unit/test_hidden_module_state.py; the open form is in tests/unit/test_open_analysis_bugs.py.
