# A `jitclass` that the script defines fails the query (open)

- **Found by:** an independent model that tested values and pages. It also shows in 188a457.
- **Symptom:** The query fails with an `AssertionError`. The same class works in a module.
- **Cause:** A script's classes are sent by value, and cloudpickle cannot rebuild numba's metaclass.
- **Fix:** None was tried.
- **Test:** `tests/unit/test_jitclass_in_script.py`, an expected failure.
