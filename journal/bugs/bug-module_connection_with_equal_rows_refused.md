# An SQLite connection was refused although its rows were equal

**Found by** an independent model that tested the fixes of script state.

**Symptom.** A script failed in its second run, or when it submitted from a thread.

**Cause.** The file's bytes include a change counter, and only its own thread can use a connection.

**Fix.** Rows are compared, and a connection that the submitting thread cannot use is not.

**Test.** `test_connection_to_another_database_is_refused` in tests/unit/test_hidden_module_state.py.
