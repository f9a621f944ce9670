# A decorated function's default kept the worker's order of a set

**Found by** an independent model that tested the fixes of analysis code.

**Symptom.** A tuple from a set was replaced as a global, but not as the default of a cached or wrapped function or of a
named tuple.

**Cause.** Those defaults are no variables, and the lenient digest of a function omitted them.

**Fix.** [After a replacement](bug-set_order_replaced_in_only_some_variables.md), definitions are compared strictly, so
the query is refused.

That now applies only to differences between machines. For the order of a set, executors run with
[the client's hash secret](client-hash-secret.md), and the analysis gives the client's result.

**Test.** `test_order_of_a_set_and_the_command_line_are_those_of_the_client` in tests/unit/test_import_check.py.
