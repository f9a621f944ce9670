# A module's import cannot use the script's behaviors (open)

**Found by** an independent model that tested the fixes of script state.

**Symptom.** A constant from a vector fails the query with `AttributeError`, if only the script has called `vector.register_awkward()`.

**Cause.** Behaviors are part of the pickle, which may refer to the modules and is loaded after them.

**Fix.** None was tried. Register them in the module.

**Test.** An expected failure in tests/unit/test_open_analysis_bugs.py.
