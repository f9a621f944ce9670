# A dict that was built from a set was refused

**Found by** an independent model that tested the second fixes of analysis code.

**Symptom.** `{name: ... for name in SAMPLES}` was refused if the analysis also used the set `SAMPLES`.

**Cause.** [The check of sets](bug-weights_in_clients_order_zipped_with_workers_set.md) counted a dict's reordered keys,
which are not used by position.

**Fix.** Only sequences count. A set that is paired by position with a filtered list, an awkward array or another
library's sequence is still not noticed.
An unrelated set with the length of a reordered list is still refused, with the advice to make it a sorted list.

**Test.** `test_order_of_a_set_and_the_command_line_are_those_of_the_client` in tests/unit/test_import_check.py.
