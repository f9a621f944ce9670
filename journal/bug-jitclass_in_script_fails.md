# A `jitclass` that the script defines failed the query

**Found by** an independent model that tested values and pages.

**Symptom.** The query failed with an `AssertionError`. With the class in a module, `isinstance` of its own instances was silently false.

**Cause.** cloudpickle cannot rebuild numba's metaclass. A module's class has members with addresses in their names, which counted as
changes and were replaced by the client's.

**Fix.** The class is decorated again from its methods and field types. A module's is compared by its methods. An instance that exists at
submission has no pickle, and is refused as before.

**Test.** tests/unit/test_jitclass_in_script.py.
