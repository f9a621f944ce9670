# An array that a module creates at import lacks a behavior that the script defines (open)

**Found by** an independent model that tested the latest changes to code shipping.

**Symptom.** The query fails with `AttributeError`. With commit be376e0, the array could silently have a copy of the script's class instead.

**Cause.** An array takes its class when it is created. The script's classes are in the analysis's pickle, which refers to the modules.

**Fix.** The copy is gone with [that attempt](bug-module_imported_before_behaviors_of_script.md). The error remains: register
the behavior in a module.

**Test.** An expected failure in tests/unit/test_script_state.py.
