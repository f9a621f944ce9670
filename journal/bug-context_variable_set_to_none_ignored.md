# A context variable that the script set to None kept its default

**Found by** an independent model that tested the repairs of code shipping, sets and hash secrets.

**Symptom.** A cut stayed on after `THRESHOLD.set(None)`.

**Cause.** None was omitted from the digest, [like a resource](bug-thread_local_connection_refused_after_trial_call.md).

**Fix.** It counts if it overrides a default. A default can also be at the call site, as in `THRESHOLD.get(20)`. A resource must equal both None
and an absent value, while those two differ, which no digest can express. The comparison therefore also has the names that hold None, for a
module's variable that holds no resource.

**Test.** `test_none_that_overrides_a_default_is_shipped` in tests/unit/test_client_state.py.
