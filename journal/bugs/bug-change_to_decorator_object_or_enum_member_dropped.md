# A change to a decorator's or an enum member's attribute was dropped

**Found by** an independent model that tested analysis code.

**Symptom.** `cuts.high.threshold = 50` had no effect on workers.

**Cause.** Such objects were compared by their function, value or `repr`.

**Fix.** Their attributes, and those of a cached function, are variables. The fields of a `jitclass` instance are compared, and a change is
refused, since numba cannot pickle it.

**Test.** `test_change_is_shipped` and `test_change_to_an_instance_of_a_jitclass_is_refused` in tests/unit/test_hidden_module_state.py.
