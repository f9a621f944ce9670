# A template that was killed while starting stalled a query for a minute

**Found by** an independent model that tested the repairs of code shipping, sets and hash secrets.

**Symptom.** A query of 1 s took 73 s.

**Cause.** A failed start was remembered for 60 s, which is meant for a failed installation of requirements.

**Fix.** The next run starts another template, also with requirements. Only a failed build, or an exception of the template, is remembered.

**Test.** `test_template_that_failed_to_start_is_started_again_at_once` and the next test in tests/unit/test_hash_secret.py.
