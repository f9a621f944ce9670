# A change that an object's pickle omits was dropped

**Found by** an independent model that tested analysis code.

**Symptom.** After `corrections.load_table(2018)`, workers used the import's table.

**Cause.** Digests came from the pickled state.

**Fix.** They include the attributes that can be pickled, if the user's class defines `__getstate__`, and all of a subclass of
`defaultdict`. Those are shipped with the object.

**Test.** `test_change_is_shipped` in tests/unit/test_hidden_module_state.py.
