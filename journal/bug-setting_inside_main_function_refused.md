# A setting inside `main()` was refused as a trial call's state

**Found by** an independent model that tested the second fixes of analysis code.

**Symptom.** `processor.scale = 2` inside a function of the script was refused if the analysis had a fallback from its
events.

**Cause.** Only the script's top level counted as setting a name.

**Fix.** An attribute that a function assigns to another object than `self` counts too. One that a setter method assigns
is still refused: pass it to the constructor.

**Test.** `test_setting_of_the_script_or_the_constructor_may_replace_a_value_from_the_events` in
tests/unit/test_state_between_chunks.py.
