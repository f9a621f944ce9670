# A list in the client's order was paired with a set in the worker's

**Found by** an independent model that tested the second fixes of analysis code.

**Symptom.** `zip(TRIGGERS, WEIGHTS)` swapped the weights if `TRIGGERS` was a set and `WEIGHTS` a module's list built
from it.

**Cause.** The list got the client's order. A set cannot.

**Fix.** Executors run with [the client's hash secret](client-hash-secret.md), so their own import has its order.
A first fix refused sets of the length of a reordered list, and missed those that a function builds.

**Test.** `test_outputs_equal_those_of_the_client` in tests/unit/test_hash_secret.py.
