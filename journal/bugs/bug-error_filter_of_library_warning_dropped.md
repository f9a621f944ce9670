# An error filter for a library's warning was dropped

**Found by** an independent model that tested the fixes of script state.

**Symptom.** The analysis did not see the exception.

**Cause.** Only built-in categories were sent.

**Fix.** [Categories match by their names](bug-ignored_library_warning_fails_query.md).

**Test.** `test_ignored_warnings_stay_ignored_if_others_raise` in tests/unit/test_script_state.py.
