# A submission repeated a cached function's side effects

**Found by** an independent model that tested the fixes of script state.

**Symptom.** It dropped rows of the user's SQLite table, and moved the offset of an open file.

**Cause.** [The repeated call](bug-change_to_large_cached_table_dropped.md) ran in the client's directory, with its descriptors.

**Fix.** It runs in an empty directory, without the client's open files. A call that needs them fails there, so its result is shipped.
Commands and C code still reach absolute paths, [as in the second import](bug-submission_repeats_import_that_deletes_results.md).

**Test.** `test_repeated_call_of_a_cached_function_leaves_the_files_of_the_client` in tests/unit/test_function_caches.py.
