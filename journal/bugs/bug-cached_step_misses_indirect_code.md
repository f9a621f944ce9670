# A cached step returned its old result after an edit of code that it reaches indirectly

**Found by** an independent model, which edited one constant at a time and compared each rerun with a plain call.

**Symptom.** A step was a hit after an edit of a numba `overload`, of the class of a model in a shipped pickle, of a method that a module
assigns to `JetArray`, or of a variable that a module puts into `os.environ`.

**Cause.** The key covers what the step's functions name. An imported module counts only through those names, and here only a library refers to the code.

**Fix.** The key also has the user's overloads in numba's registry, the user's functions in the classes of arrays, and `os.environ` if the step's
code names it. An entry stores the user's classes that the audit event `pickle.find_class` has reported, with their digest, and a lookup
compares that. Treating `pickle` like `importlib` was rejected, since every edit would then run a model's inference again.
Other code that only a library holds, such as a pandas accessor, remains a [known issue](../../docs/known-issues.md).

**Test.** The tests of overloads, unpickled models, assigned methods and environment variables in tests/unit/cached_steps/test_cached.py.
