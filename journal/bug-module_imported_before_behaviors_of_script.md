# A module's import could not use the script's behaviors

**Found by** an independent model that tested the fixes of script state.

**Symptom.** A constant from a vector failed the query with `AttributeError`, if only the script had called `vector.register_awkward()`.

**Cause.** Behaviors are part of the pickle, which may refer to the modules and is loaded after them.

**Fix.** A second pickle has only the registrations. If an import fails, other than for a missing package, the executor loads it and repeats
that import. The comparison with the client's values follows as usual, and repairs what the first attempt has left in other modules.

A prototype loaded that pickle before all imports. A behavior from one of the user's modules would then import that module ahead of the
client's order and assignments, also in analyses that work without it.

**Cost.** 5 ms and 17 kB per submission with the behaviors of vector and NanoAOD. Registrations of over 1 MiB are not sent twice, so such an
import still fails.

**Test.** `test_import_of_a_module_may_use_a_behavior_of_the_script` in tests/unit/test_script_state.py.
