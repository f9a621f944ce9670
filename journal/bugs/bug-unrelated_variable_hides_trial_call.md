# An unrelated variable disabled the check for a trial call

**Found by** an independent model that tested the second fixes of analysis code.

**Symptom.** With `scale = 7` in the script, a processor's `scale` from a trial call was used for every data set.

**Cause.** The script's settings were a list of bare names.

**Fix.** Globals and attributes are distinct. An assignment does not count if its owner is of a class that is not shipped, or if the
analysis makes it. One to another instance of the processor's class still counts.

**Test.** `test_only_a_setting_of_the_script_disables_the_check_for_a_trial_call` in tests/unit/test_client_state.py.
