# A change that an object's pickle omits was dropped

**Found by** an independent model that tested analysis code.

**Symptom.** After `corrections.load_table(2018)`, workers used the import's table.

**Cause.** Digests came from the pickled state.

**Fix.** They include the attributes if the user's class defines its pickling, or derives from `defaultdict`. The object is then sent as its
class pickles it, so a missing attribute fails the query. A subclass of `defaultdict` keeps its attributes.

**Test.** `test_change_that_no_pickle_holds_fails_the_query` and `test_change_is_shipped` in tests/unit/test_hidden_module_state.py.
