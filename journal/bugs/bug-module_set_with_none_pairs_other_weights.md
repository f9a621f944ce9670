# A set with `None` in its members was paired with a list in another order

**Found by** an independent model that tested the hash secret, set and random number changes.

**Symptom.** `zip(VARIATIONS, WEIGHTS)` swapped weights if the module's set held `(name, None)` or plain instances.

**Cause.** Those hash by address, which [the secret](client-hash-secret.md) does not fix. The list still got the client's order.

**Fix.** Such a set is sent by value, with its order, if its members are plain. Otherwise the analysis is refused if a sequence of its
length differs from a new import, or if an executor replaces any variable.

**Test.** `test_set_of_objects_can_be_paired_with_a_list_from_it` in tests/unit/test_ordered_sets.py.
