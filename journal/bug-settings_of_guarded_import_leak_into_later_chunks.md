# Settings of an import inside `errstate` or `catch_warnings` reached later chunks

**Found by** an independent model that tested the latest changes to code shipping.

**Symptom.** Only each executor's first chunk raised the error that the script had asked for.

**Cause.** [An import's settings](bug-script_numpy_and_warning_settings_dropped.md) were kept as soon as it ended, although the enclosing block
then restored the earlier ones.

**Fix.** They are kept only if they still hold at the end of the call. The executor's own record of the process's settings had the same mistake
if the script set nothing. Modules that each chunk imports again start from the client's settings.

**Test.** `test_settings_of_an_import_end_with_a_block_around_it` and the next two tests in tests/unit/test_script_state.py.
