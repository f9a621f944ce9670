# A module's import cannot use the script's behaviors (open)

**Found by** an independent model that tested the fixes of script state.

**Symptom.** A constant from a vector fails the query with `AttributeError`, if only the script has called `vector.register_awkward()`.

**Cause.** Behaviors are part of the pickle, which may refer to the modules and is loaded after them.

**Fix.** None yet; register them in the module. Loading a second pickle of the behaviors before the imports fixed this case. It was not
kept: a behavior from one of the user's modules would import that module ahead of the client's order and assignments.

**Test.** An expected failure in tests/unit/test_open_analysis_bugs.py.
