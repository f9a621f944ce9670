# The client's values replaced those of the required packages

**Found by** an independent model that tested the second fixes of analysis code.

**Symptom.** With `requirements=`, a module's flag for an optional package had the client's `False`, and a top-level
DataFrame failed to unpickle.

**Cause.** [The executor's check](executor-import-check.md) took every difference for a fault of the worker.

**Fix.** The client sends the versions of the packages in use. If the executor has imported another, or one that the
client lacks, it keeps its own values. It still refuses a reordered list, and a difference after a missing input.

**Test.** `test_value_from_another_version_of_a_package_is_that_of_the_worker` in tests/unit/test_import_check.py.
