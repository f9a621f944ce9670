# Imported random functions used a copy of the client's generator

**Found by** an independent model that tested analyses.

**Symptom.** After `from numpy.random import normal`, `from random import gauss` or `from scipy.stats import norm` in a
script, `seed()` had no effect on them, and their numbers changed with the client's state.

**Cause.** Those objects refer to a global generator, which was pickled by value.

**Fix.** The pickler refers to the three global generator objects by index, so they are the executor's own.

**Test.** `test_imported_random_function_uses_the_global_generator` in tests/unit/test_pickled_globals.py.
