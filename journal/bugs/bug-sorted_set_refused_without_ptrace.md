# Without `ptrace`, ordinary analyses were refused

**Found by** an independent model that tested the repairs of code shipping, sets and hash secrets.

**Symptom.** A worker that may not trace refused a global set of strings, and a module variable that describes the machine.

**Cause.** Each of them asked for the client's hash secret.

**Fix.** Such a cluster [runs whole queries with the seed 0](client-hash-secret.md). Global sets get the client's order, and differing
variables its values. A refusal remains only where a replaced value could meet a set of another order.

**Test.** `test_variables_equal_those_of_the_client_without_ptrace` and the next test in tests/unit/test_hash_secret.py.
