# A changed global was not shipped

**Found by** an independent model that tested analyses.

**Symptom.** A global that only `DataFrame.query` or `hasattr` named, and a function that differed only in a default
argument, had the file's values.

**Cause.** Those two were not among the names that make all variables count. The digest of a function omitted its
defaults, which were variables only for a `def` at that name.

**Fix.** The list of reflecting names has both, and `evaluate`, `dir`, `methodcaller`, `__getattribute__` and
`__subclasses__`. A function or class that is not defined at its variable is hashed with its members, and a `partial`
with its arguments even after `update_wrapper`.

**Test.** `test_change_that_only_a_string_or_an_argument_shows_is_shipped` in tests/unit/test_import_check.py.
