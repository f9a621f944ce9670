# A list got the client's order, and a table built from it kept the worker's

**Found by** an independent model that tested the fixes of analysis code.

**Symptom.** Weights were swapped if a table above 1 MiB, or a numba function with a signature, was built from
`list(set(...))`. An enum crashed. This came with [the executor's check](executor-import-check.md).

**Cause.** Values are replaced after the imports, and a value without a pickle was compared without its floats.

**Fix.** Once a variable has really changed, all that cannot be replaced must be equal up to rounding, and no compiled function
may read it. Enums and named tuples are never altered. Otherwise the query is refused.
Replacing each value as its statement ends was rejected: later statements may modify it, and a list that only the import
uses has no expected value.

That now applies only to differences between machines. For the order of a set, executors run with
[the client's hash secret](client-hash-secret.md), and the analysis gives the client's result.

**Test.** `test_order_of_a_set_and_the_command_line_are_those_of_the_client` in tests/unit/test_import_check.py.
