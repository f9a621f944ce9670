# The workers of one query used different hash secrets

**Found by** an independent model that tested the hash secret, set and random number changes.

**Symptom.** With a module's CPU count equal to the client's on only some workers, chunks disagreed about `hash(name)` and the order of
sets.

**Cause.** Any difference made a worker take the client's secret, and each worker decided by itself.

**Fix.** No worker decides any more: [the secret is part of the query](client-hash-secret.md).

**Test.** tests/cluster/test_client_hash_secret.py.
