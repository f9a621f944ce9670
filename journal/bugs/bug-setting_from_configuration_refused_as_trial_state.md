# A setting from a configuration was refused as a trial call's value

**Found by** an independent model that tested analysis code.

**Symptom.** `if self.luminosity is None: ...` failed the query if a constructor's helper, a class method, `setattr` or a driver module had
set the value. Release 188a457 ran it.

**Cause.** Only assignments in the script, and in the functions that it calls directly, counted as settings.

**Fix.** So do those in all of the user's code that the script's calls, or the frames of the submission, can reach other than through the
analysis. A `setattr` with a computed name may set any attribute. A value does not record who set it, so a trial call's goes unnoticed if
such code could have set it too. The query then gives what a further call in the client gives.

**Test.** `test_setting_from_a_configuration_is_not_taken_for_that_of_a_trial_call` in tests/unit/test_script_state.py.
