# A file in a module's temporary directory was absent on workers

**Found by** an independent model that tested the hash secret, set and random number changes.

**Symptom.** The script wrote a scale factor there, and workers used the default.

**Cause.** [Each executor has its own directory](bug-temporary_directory_of_module_is_the_clients.md), and nothing compared the contents.

**Fix.** The submission is refused if the client has other files than a new import leaves.
[Other contents are shipped](bug-import_that_writes_temporary_root_file_refused.md).

**Test.** `test_file_that_the_client_wrote_into_a_temporary_directory_of_a_module_is_shipped_or_refused` in tests/unit/test_client_state.py.
