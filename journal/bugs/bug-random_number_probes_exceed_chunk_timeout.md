# The checks of a chunk exceeded its timeout

**Found by** an independent model that tested the hash secret, set and random number changes.

**Symptom.** An analysis whose call took a quarter of `chunk_timeout` lost all its data.

**Cause.** All calls of a check counted toward one timeout, and each retry repeated them.

**Fix.** An executor counts its repeated calls in its shared status, and each restarts the timeout, up to 256 times per run. That covers
the older checks too.

**Test.** `test_each_call_of_the_checks_has_its_own_timeout` in tests/unit/test_stored_random_numbers.py.
