# A global in a cut string was not shipped if a parameter had its name

**Found by** an independent model that tested the fixes of analysis code.

**Symptom.** `query("x < @cut")` failed if an unrelated helper had a parameter `cut`.

**Cause.** The locals of all pickled functions were excluded.

**Fix.** Only those of the evaluating function are.

**Test.** `test_ordinary_global_of_a_script_is_shipped` in tests/unit/test_pickled_globals.py.
