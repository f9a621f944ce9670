# A trial call's count in a context variable entered every chunk

**Found by** an independent model that tested the hash secret, set and random number changes.

**Symptom.** Each chunk counted the three events of a trial call again.

**Cause.** The variable's value [was shipped](bug-thread_local_change_dropped.md), but executors kept no record of it, so the check for
prefilled state did not see it.

**Fix.** A context variable has a record like other state, and the query is refused.

**Test.** `test_count_of_a_trial_call_in_a_context_variable_is_refused` in tests/unit/test_client_state.py.
