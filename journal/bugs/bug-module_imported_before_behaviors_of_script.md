# A module's import cannot use the script's behaviors (open)

**Found by** an independent model that tested the fixes of script state.

**Symptom.** A constant from a vector fails the query with `AttributeError`, if only the script has called `vector.register_awkward()`. So does
a method of an array that the import has created. Register the behaviors in a module.

**Cause.** Behaviors are part of the pickle, which may refer to the modules and is loaded after them. The client does not know which were
registered at each import: the script may have imported livehist last.

**Attempts.** Each fixed this case. The last two were reverted, since a model that tested them found wrong answers where this bug is an error.

| Attempt | Outcome |
| --- | --- |
| Load a second pickle of all behaviors before the imports | One from the user's modules imports that module ahead of the client's order and assignments. |
| Load it once an import fails, and repeat that import (be376e0) | `__subclasses__()` listed a class of the first attempt too, and a module's array had a copy of the script's class with stale globals. |
| Register only vector's behaviors before the imports (1f305e4) | A module that registers its own unless vector's are present skipped that, or its array got vector's class. |

**Tests.** Expected failures in tests/unit/test_script_state.py.
