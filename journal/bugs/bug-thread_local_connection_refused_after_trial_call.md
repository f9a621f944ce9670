# A connection in a thread-local object was refused after a trial call

**Found by** an independent model that tested the hash secret, set and random number changes.

**Symptom.** The usual per-thread cache of a connection made the submission fail.

**Cause.** Once [thread-local objects were compared](bug-thread_local_change_dropped.md), it counted as a setting that cannot be pickled.

**Fix.** Attributes that are `None` or cannot be pickled are not compared, since every thread creates its own.

**Test.** `test_thread_local_resource_of_a_trial_call_is_not_a_change` in tests/unit/test_client_state.py.
