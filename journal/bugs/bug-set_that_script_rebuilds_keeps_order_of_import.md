# An equal set in another order kept the order of the import

**Found by** an independent model that tested the hash secret, set and random number changes.

**Symptom.** After `config.RUNS = {...}` with the same members, the script's list of weights no longer matched the set on workers.

**Cause.** Digests omit the order of a set.

**Fix.** The order of each module set that the code may iterate is sent beside the digests, and executors refill the set in that order.
That needs plain members, at most 10,000, and a set that is mutable or the variable's own value.

**Test.** `test_equal_set_that_the_client_built_otherwise_has_its_order` in tests/unit/test_ordered_sets.py.
