# A trial call made a cached loader's result differ

**Found by** an independent model that tested the fixes of analysis code.

**Symptom.** A cached object that was large or held a lock was refused once a trial call had filled its memo dict.

**Cause.** Such a result had no pickle, so any difference meant a refusal.

**Fix.** Its large and unpicklable parts are replaced by summaries, and the rest is sent. The executor fills the gaps
with its own parts if they match, once, and the merged result joins the initial state.

**Test.** `test_large_cached_object_that_the_client_has_used_is_loaded_once_and_gets_its_changes` in
tests/unit/test_function_caches.py.
