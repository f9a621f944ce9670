# A `jitclass` that the script defines failed the query

**Found by** an independent model that tested values and pages.

**Symptom.** The query failed with an `AssertionError`. With the class in a module, `isinstance` of its own instances was silently false.

**Cause.** cloudpickle cannot rebuild numba's metaclass. A module's class has members with addresses in their names, which counted as
changes and were replaced by the client's.

**Fix.** The class is decorated again from its methods and field types. A module's is compared by its methods.

**What remains.** An instance that exists in the script at submission has no pickle, and is refused, as in 188a457. So is a module's
instance that has changed, for which 188a457 silently used the import's. Create it in the function or in a module. A prototype allocated an
instance with an empty constructor, and assigned its fields. It shipped plain numbers, but two fields that held one object got a copy each,
since every read of a field creates a new Python object, and a change through one was silently lost. That also hides which arrays and typed
containers the script shares with the instance. The refusal is the safer outcome. tests/unit/test_open_analysis_bugs.py has an expected failure.

**Test.** tests/unit/test_jitclass_in_script.py.
