# A context variable that the script set to None kept its default

**Found by** an independent model that tested the repairs of code shipping, sets and hash secrets.

**Symptom.** A cut stayed on after `THRESHOLD.set(None)`.

**Cause.** None was omitted from the digest, [like a resource](bug-thread_local_connection_refused_after_trial_call.md).

**Fix.** It counts if it overrides a default.

**What remains.** A default at the call site, as in `THRESHOLD.get(20)`, still wins over None. A resource must equal both None and an absent
value, while those two differ, which no digest can express. Commit b0549fa compared the names that hold None separately, and was reverted. A
model that tested it showed the common case of a trial call that resets its attribute to None: the object was then replaced by a copy, while a
holder without a pickle kept the original, and every variation silently got the nominal weight. Such a None cannot be told from a setting.
tests/unit/test_open_analysis_bugs.py has an expected failure.

**Test.** `test_none_that_overrides_a_default_is_shipped` in tests/unit/test_client_state.py.
