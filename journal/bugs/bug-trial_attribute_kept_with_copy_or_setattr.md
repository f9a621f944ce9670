# A trial call's attribute was kept if the analysis copied itself, or the script called `setattr`

**Found by** an independent model, and by a test that called `monkeypatch.setattr`.

**Symptom.** `if self.scale is None: self.scale = len(events)` gave the trial call's 7 in every chunk, without a refusal.

**Cause.** The probe unsets the attribute, and ignored a call that left it unset, as one does that computes it on
`copy.copy(self)`. Separately, any `setattr` in the code that the script may run exempted every attribute.

**Fix.** The probe counts the assignments to that name in all instances of the class. If the call makes more of them without the
value than with it, it computes the value. Any assignment would not do: a correct analysis may compute it on a new instance.

`setattr` exempts every attribute only if the script shows no trial call. Otherwise it exempts the names that the code
spells out. Keys of the script's dicts are no evidence, since a trial call's outputs may have the same key. So a name from a
configuration file, together with a trial call and a fallback that uses the events, is refused. A trial call that a library makes
for the script is not seen.

**Test.** `test_attribute_that_the_analysis_computes_on_a_copy_is_refused` in tests/unit/executor/test_state_probes.py, and
`test_call_of_setattr_does_not_hide_the_attribute_of_a_trial_call` in tests/unit/shipping/test_script_state.py.
