# A setting inside `main()` was refused as a trial call's state

**Found by** an independent model that tested the second fixes of analysis code.

**Symptom.** `processor.scale = 2` inside a function of the script was refused if the analysis had a fallback from its
events.

**Cause.** Only the script's top level counted as setting a name.

**Fix.** An attribute that a function assigns to another object than `self` counts too. So does one that a setter or
property assigns, if the script calls that.

**Test.** `test_setting_of_the_script_or_the_constructor_may_replace_a_value_from_the_events` in
tests/unit/test_state_between_chunks.py, and `test_only_a_setting_of_the_script_disables_the_check_for_a_trial_call` in
tests/unit/test_client_state.py.
