# A processor with a cached method was refused after a trial call

**Found by** an independent model that tested analysis code.

**Symptom.** Any assignment to `self` failed the query.

**Cause.** The cache's key holds `self`, so the method counted as an alias that cannot be shipped.

**Fix.** A cached function is no alias: its entries are shipped with their keys.

**Test.** `test_processor_with_a_cached_method_may_assign_attributes_after_a_trial_call` in tests/unit/test_hidden_module_state.py.
