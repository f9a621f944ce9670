# An option of pandas and the order of a row's keys reached later chunks

**Found by** an independent model that tested analyses.

**Symptom.** A chunk's `pandas.set_option`, and its reordering of a dict in a table of 2,000, applied to other data
sets.

**Cause.** Packages with extension modules are not reset, and large tables were compared with `==`.

**Fix.** Tables are compared item by item, by identity and in order. The options of pandas are a restored setting. State
that the functions of other such packages keep is still not reset: only their Python half is in reach, and a fork per
chunk would lose all loaded tables and compiled code.

**Cost.** Comparing a large table takes about twice as long.

**Test.** `test_option_of_pandas_is_restored` and the test of a large table in tests/unit/test_state_between_chunks.py.
