# A set changed its order after the import

**Found by** an independent model that tested the second fixes of analysis code.

**Symptom.** A list that a module built from a set no longer matched that set in a chunk.

**Cause.** Executors refill each set before the first chunk, so that restoring it later gives the same order.

**Fix.** A set is refilled only after a chunk has modified it. If that does not give its order and table size, the analysis is loaded
again for each chunk. A script's set arrives [with the client's order](client-hash-secret.md).

**Test.** tests/unit/test_hash_secret.py and tests/unit/test_ordered_sets.py.
