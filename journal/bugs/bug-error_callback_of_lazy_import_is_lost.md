# A module's error mode "call" was kept without its callback

**Found by** an independent model that tested the latest changes to code shipping.

**Symptom.** Later chunks raised `NameError`, if the script had called `np.seterr` and a function imported a module with `np.seterrcall`.

**Cause.** [An attempt](bug-settings_of_guarded_import_leak_into_later_chunks.md) kept an import's error modes, but not the callback.

**Fix.** It was reverted.

**Test.** `test_error_callback_of_a_module_that_a_function_imports_does_not_fail_later_chunks` in tests/unit/test_script_state.py.
