# A module's SQLite connection opened the default database on workers

**Found by** an independent model that tested analysis code.

**Symptom.** Scale factors came from another year's file.

**Cause.** All connections had the same digest.

**Fix.** It covers the first 100,000 rows of their files, so another database is refused.

**Test.** `test_connection_to_another_database_is_refused` in tests/unit/test_hidden_module_state.py.
