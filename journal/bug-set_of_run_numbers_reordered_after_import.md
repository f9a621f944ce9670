# A set changed its order after the import

**Found by** an independent model that tested the second fixes of analysis code.

**Symptom.** A list that a module built from a set no longer matched that set in a chunk.

**Cause.** Executors refill each set before the first chunk, so that restoring it later gives the same order.

**Fix.** None yet. Without the refill, the order after a chunk has modified a set would depend on the schedule, and
Python cannot restore a set's layout.

**Test.** An expected failure in tests/unit/test_open_analysis_bugs.py.
