# Equal histograms belonged to other names after a merge

**Found by** an independent model that tested the second fixes of analysis code.

**Symptom.** A list of empty histograms kept the worker's order, while the names and a dict of the same histograms got
the client's.

**Cause.** Digests compare contents, not which objects are the same.

**Fix.** After a replacement, the variables must share their mutable objects exactly as the client's do. Otherwise the
query is refused.

That now applies only to differences between machines. For the order of a set, executors run with
[the client's hash secret](client-hash-secret.md), and the analysis gives the client's result.

**Test.** `test_order_of_a_set_and_the_command_line_are_those_of_the_client` in tests/unit/test_import_check.py.
