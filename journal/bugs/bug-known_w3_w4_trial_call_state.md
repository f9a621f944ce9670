# A trial call's count and lazily loaded setting reached every chunk

**Found by** an independent model that tested analyses.

**Symptom.** A processor that counts its calls included the trial call in each chunk. One that loads a scale factor at
its first call applied the trial's year to all data sets.

**Cause.** The first gets one value whatever the events, like a constructor's setting. The second is modified by no
chunk, like a constant. The state alone does not show either.

**Fix.** The code does. A candidate is a global or attribute that the analysis both tests or increments, and computes;
an attribute must also be `None`, `False` or zero in the class or its constructor. One chunk per executor and data set
runs without each candidate's value. If that call sets it, and a reproducible output differs, the query is refused. [Settings](bug-explicit_setting_refused_as_trial_state.md) make no candidates.

A trial's value in a dict, as with `if "scale" not in cache`, is still taken for a setting. The query then gives what a
further call in the client's process would.

**Cost.** Two more calls per candidate, executor and data set.

**Test.** `test_value_that_a_trial_call_initialized_is_refused_if_it_changes_the_outputs` in
tests/unit/test_state_between_chunks.py.
