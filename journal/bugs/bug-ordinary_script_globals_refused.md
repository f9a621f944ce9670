# Ordinary globals of a script failed

**Found by** an independent model that tested analyses.

**Symptom.** `eval` and `DataFrame.query` raised `NameError`, enum members lost their attributes, an `.npz` archive and
a `cached_property` could not be pickled, and `os.environ["USER"]` raised `KeyError`.

**Cause.** The pickler took only the globals in the bytecode, and had cloudpickle's reductions. The reference import had
`USER`, but executors did not.

**Fix.** A function that evaluates strings also gets the globals that the pickled strings name. The three types have
reductions. `USER` and `LOGNAME` are sent by default.

**Test.** `test_ordinary_global_of_a_script_is_shipped` in tests/unit/test_pickled_globals.py, and
`test_module_may_read_the_account_name` in tests/unit/test_import_check.py.
