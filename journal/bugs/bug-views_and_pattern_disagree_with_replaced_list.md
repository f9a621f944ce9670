# Views and a pattern disagreed with a replaced list

**Found by** an independent model that tested the second fixes of analysis code.

**Symptom.** The rows of a replaced table remained views of the old one, and a regular expression kept the worker's
order of its groups.

**Cause.** The check of shared objects ignored shared memory. The cache of `re` made the pattern look like a library's
object.

**Fix.** That check covers views, so the query is refused. A pattern is compared and replaced like a string.

That now applies only to differences between machines. For the order of a set, executors run with
[the client's hash secret](client-hash-secret.md), and the analysis gives the client's result.

**Test.** `test_order_of_a_set_and_the_command_line_are_those_of_the_client` in tests/unit/test_import_check.py.
