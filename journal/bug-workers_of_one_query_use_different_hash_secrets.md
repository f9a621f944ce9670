# The workers of one query used different hash secrets

**Found by** an independent model that tested the hash secret, set and random number changes.

**Symptom.** With a module's CPU count equal to the client's on only some workers, chunks disagreed about `hash(name)` and the order of sets.

**Cause.** Any difference made a worker take [the client's secret](client-hash-secret.md), and each worker decided by itself.

**Fix.** A worker keeps that secret only if it changes the import, which then differs from the client's on every worker. Otherwise it
returns to the seed 0. A cached result is compared only by the chunks that use it, so the client decides for code that hashes.

**Cost.** Such a worker still starts one template in vain.

**Test.** `test_value_that_only_differs_between_machines_leaves_the_seed_zero` and the next test in tests/unit/test_hash_secret.py.
