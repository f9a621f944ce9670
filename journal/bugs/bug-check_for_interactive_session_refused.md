# A test for a notebook was refused

**Found by** an independent model that tested the fixes of script state.

**Symptom.** `hasattr(sys.modules["__main__"], "__file__")` counted as a lookup of the script's globals.

**Cause.** Every such subscript was refused.

**Fix.** It passes if only one of the module's own attributes follows.

**Test.** `test_globals_are_found_by_a_computed_name_or_refused` in tests/unit/test_script_state.py.
