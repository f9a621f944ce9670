# Without `ptrace`, a sorted set was refused

**Found by** an independent model that tested the repairs of code shipping, sets and hash secrets.

**Symptom.** A worker that may not trace refused `sorted(NAMES)`, and a module variable that describes the machine.

**Cause.** Every use but `in` counted as iteration. Every difference needs [the client's secret](client-hash-secret.md) to be judged.

**Fix.** `len` and `sorted` do not count. The variable is still refused, with the steps that avoid it: another random secret would
show no dependence for half of all sets of two members, and merging would then mix two orders.

**Test.** `test_set_whose_order_is_not_used_leaves_the_seed_zero` in tests/unit/test_hash_secret.py; the open form is in
tests/unit/test_open_analysis_bugs.py.
