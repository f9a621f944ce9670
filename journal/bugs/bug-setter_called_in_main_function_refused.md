# A setter that `main()` called was taken for a trial call

**Found by** an independent model that tested the repairs of code shipping, sets and hash secrets.

**Symptom.** `processor.load("2018")` on a local variable was refused if the analysis also called `load`.

**Cause.** [Such names did not count](bug-unrelated_call_disables_trial_call_check.md), since the callee is unknown.

**Fix.** They count again. A trial call beside an unrelated local call of that name goes unnoticed, as in 188a457.

**Test.** `test_only_a_setting_of_the_script_disables_the_check_for_a_trial_call` in tests/unit/test_client_state.py.
