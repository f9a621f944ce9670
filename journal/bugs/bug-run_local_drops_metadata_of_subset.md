# `run_local` ignored a table of metadata with further data sets

**Found by** an independent model that tested the clients and connectors.

**Symptom.** With one table for `dy` and `tt`, a trial on `dy` alone had no cross section in `events.metadata`, and used
the default.

**Cause.** The dict counted as per data set only if every key was a data set of the call.

**Fix.** One key that names a data set and holds a dict suffices. A dict that also has plain items is refused as
ambiguous.

**Test.** `test_table_of_metadata_may_have_data_sets_that_are_not_run` in tests/unit/test_metadata_types.py.
