# A thread-local object that a trial call reset to None was replaced by a copy

**Found by** an independent model that tested the latest changes to code shipping.

**Symptom.** A decorator or corrector that held the object kept the original, so every variation got the nominal weight.

**Cause.** Commit b0549fa took that None for [a setting](bug-context_variable_set_to_none_ignored.md).

**Fix.** The commit was reverted.

**Test.** `test_thread_local_object_that_a_trial_call_resets_to_none_stays_that_of_its_holder` in tests/unit/test_client_state.py.
