# A dict that was built from a set was refused

**Found by** an independent model that tested the second fixes of analysis code.

**Symptom.** `{name: ... for name in SAMPLES}` was refused if the analysis also used the set `SAMPLES`.

**Cause.** [The check of sets](bug-weights_in_clients_order_zipped_with_workers_set.md) counted a dict's reordered keys,
which are not used by position.

**Fix.** Executors run with [the client's hash secret](client-hash-secret.md), so their own import has its order. That check is gone.

**Test.** `test_outputs_equal_those_of_the_client` in tests/unit/test_hash_secret.py.
