# A script's set of named tuples or enum members had another order

**Found by** an independent model that tested the hash secret, set and random number changes.

**Symptom.** Weights that the script had listed in the set's order belonged to other members.

**Cause.** Only sets of scalars and exact tuples kept their order, and none asked for the client's secret.

**Fix.** Every set keeps it unless a member refers to the set, and asks for the secret, so its differences have the client's order too.

**Test.** `test_set_of_objects_can_be_paired_with_a_list_from_it` in tests/unit/test_ordered_sets.py.
