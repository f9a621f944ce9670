# A module's set of lambdas held copies

**Found by** an independent model that tested the repairs of code shipping, sets and hash secrets.

**Symptom.** Its members were not found in a dict that had the same lambdas as keys.

**Cause.** A set that hashes by address [was sent by value](bug-module_set_with_none_pairs_other_weights.md), unlike the dict.

**Fix.** Only a set of plain members is sent. Any other stays the executor's own.

**Test.** `test_members_of_a_set_in_a_module_stay_the_objects_that_other_variables_hold` in tests/unit/test_ordered_sets.py.
