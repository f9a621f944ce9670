# A replaced method filled a copy of the cutflow

**Found by** an independent model that tested the second fixes of analysis code.

**Symptom.** Counts were lost if a bound method, closure or object with slots held both a `list(set(...))` and a
module's dict.

**Cause.** [The merge](bug-replaced_value_loses_object_identity.md) did not enter those types, and took the pickle's
copy of the dict.

**Fix.** It enters them. For any other holder, [the check of shared
objects](bug-list_of_empty_histograms_keeps_workers_order.md) refuses the query.

**Test.** `test_order_of_a_set_and_the_command_line_are_those_of_the_client` in tests/unit/test_import_check.py.
