# A cached result outlived the state that it came from

**Found by** an independent model that tested analyses.

**Symptom.** An analysis switched a global year and cleared its cache. Chunks of the initial year got the other year's
scale factor.

**Cause.** The result was retained, while the global was restored.

**Fix.** A cache returns to its initial entries if the chunk cleared it, or if the function could read something that
the chunk had changed before the call. `executor/function_inputs.py` follows the names in the code for that. Resetting
after any change at all would have reloaded the tables of every analysis that counts a cutflow first. Watching only
`cache_clear` would have missed a version counter in the arguments.

**Cost.** A cached method runs in each chunk if the chunk has changed any attribute of its object before the call.

**Test.** `test_result_does_not_outlive_the_state_that_it_was_computed_from`,
`test_result_that_reads_modified_state_is_not_retained` and
`test_entry_of_the_import_returns_after_a_chunk_has_cleared_it` in tests/unit/test_function_caches.py.
