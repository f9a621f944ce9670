# The client's paths replaced the worker's

**Found by** an independent model that tested the fixes of analysis code.

**Symptom.** A module's `tempfile.gettempdir()`, a cached `mkdtemp()` and a `Path(__file__)` beside a replaced list had
the client's values, which a worker cannot use.

**Cause.** The client's value was taken whole.

**Fix.** [Equal parts are kept](bug-replaced_value_loses_object_identity.md), and paths are compared without the two
sides' directories. A path in the executor's temporary directory is always kept.

**Test.** `test_order_of_a_set_and_the_command_line_are_those_of_the_client` in tests/unit/test_import_check.py.
