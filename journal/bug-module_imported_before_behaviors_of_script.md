# A module's import could not use the script's behaviors

**Found by** an independent model that tested the fixes of script state.

**Symptom.** A constant from a vector failed the query with `AttributeError`, if only the script had called `vector.register_awkward()`. So did
a method of an array that the import had created.

**Cause.** Behaviors are part of the pickle, which may refer to the modules and is loaded after them.

**Fix.** If the client has all of vector's behaviors, an executor registers them before the imports. They refer to none of the user's code,
and every template has imported vector.

**What remains.** With other behaviors that only the script registers, such a query still fails. Register them in a module.

| Attempt | Outcome |
| --- | --- |
| Load a second pickle of all behaviors before the imports | One from the user's modules imports that module ahead of the client's order and assignments. |
| Load it once an import fails, and repeat that import (be376e0) | Reverted, since a model that tested it found two silent errors. `__subclasses__()` listed a class of the first attempt too, and a module's array had a copy of the script's class with stale globals. |

**Tests.** `test_import_of_a_module_has_the_behaviors_of_vector_that_the_script_registers` and the next two in tests/unit/test_script_state.py,
the last of which is an expected failure.
