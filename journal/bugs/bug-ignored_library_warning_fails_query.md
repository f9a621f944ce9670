# An ignored warning failed a query whose script raises the others

**Found by** an independent model that tested the fixes of script state.

**Symptom.** numpy's `RankWarning`, or a deprecated import, became an error on workers.

**Cause.** Only filters for built-in categories were sent, and the client had imported the module earlier.

**Fix.** Categories match by their names, and imports during a chunk ignore warnings.

**Test.** `test_ignored_warnings_stay_ignored_if_others_raise` in tests/unit/test_script_state.py.
