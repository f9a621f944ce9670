# A killed tracer made a worker refuse a client's queries

**Found by** an independent model that tested the repairs of code shipping, sets and hash secrets.

**Symptom.** After one kill, every query of that client with a set was refused for lack of `ptrace`.

**Cause.** The template went on with a random secret, and was kept.

**Fix.** It ends with its tracer, and the worker starts another.

**Test.** `test_interpreter_does_not_start_if_its_tracer_is_killed` in tests/unit/test_hash_secret.py.
