# A cache that an import filled hid a missing input

**Found by** an independent model that tested analyses.

**Symptom.** A cached loader read an undeclared variable or an unshipped file. If the module called it at its top level,
the query used the default.

**Cause.** The lookup is tolerated during the import, and its result stayed in a cache that nothing compared.

**Fix.** The entry gets [the client's result](bug-cached_configuration_change_dropped.md). If that was not shipped, an
entry whose call lacked an input is removed, so the next call is refused.

**Test.** `test_cache_that_an_import_filled_has_the_result_of_the_variables_of_the_client` in
tests/unit/test_function_caches.py.
