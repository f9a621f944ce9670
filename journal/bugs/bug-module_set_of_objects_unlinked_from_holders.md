# A module's set of objects was separated from their other holders

**Found by** an independent model that tested the repairs of code shipping, sets and hash secrets.

**Symptom.** Instances, weak dicts and enums referred to other objects than the set.

**Cause.** That of [the set of lambdas](bug-module_set_of_lambdas_holds_copies.md). The names of the sentinels in a set were also
compared in its order.

**Fix.** The same, and those names are sorted.

**Test.** `test_members_of_a_set_in_a_module_stay_the_objects_that_other_variables_hold` in tests/unit/test_ordered_sets.py, and
`test_set_of_sentinels_is_not_a_change` in tests/unit/test_client_state.py.
