# A module's set of objects was separated from their other holders

**Found by** an independent model that tested the repairs of code shipping, sets and hash secrets.

**Symptom.** Instances, weak dicts and enums referred to other objects than the set.

**Cause.** That of [the set of lambdas](bug-module_set_of_lambdas_holds_copies.md).

**Fix.** The same.

**Test.** `test_members_of_a_set_in_a_module_stay_the_objects_that_other_variables_hold` in tests/unit/test_ordered_sets.py.
