# An upgrade changed the order of a resumed query's sets

**Found by** an independent model that tested the hash secret, set and random number changes.

**Symptom.** Chunks from before and after the upgrade filled an array in different orders of one set.

**Cause.** Release 188a457 refilled sets before the first chunk, and [that had ended](bug-set_of_run_numbers_reordered_after_import.md).

**Fix.** An analysis of a format version before 4 still has its sets refilled.

**Test.** `test_sets_of_a_query_that_an_earlier_version_stored_are_refilled_as_then` in tests/unit/test_ordered_sets.py.
