# An unrelated call disabled the check for a trial call

**Found by** an independent model that tested the hash secret, set and random number changes.

**Symptom.** `json.load` in the script made a processor's method `load` count as a setter, so a trial call's value was used.

**Cause.** Setters were matched by name.

**Fix.** The callee is resolved in the script's globals. On a local variable, only its name is known, and that counts.

**Test.** `test_only_a_setting_of_the_script_disables_the_check_for_a_trial_call` in tests/unit/test_client_state.py.
