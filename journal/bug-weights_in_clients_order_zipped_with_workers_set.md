# A list in the client's order was paired with a set in the worker's

**Found by** an independent model that tested the second fixes of analysis code.

**Symptom.** `zip(TRIGGERS, WEIGHTS)` swapped the weights if `TRIGGERS` was a set and `WEIGHTS` a module's list built
from it.

**Cause.** The list got the client's order. A set cannot.

**Fix.** If a sequence was reordered, a named variable that holds a set of that length, of other than numbers, is
refused.

A set that the function itself creates is not seen, so that form is open. Keeping the worker's order would instead
mislabel [every output that the client reads by position](bug-module_set_order_differs_on_workers.md), and refusing each
`list(set(...))` would stop ordinary analyses.

**Test.** `test_order_of_a_set_and_the_command_line_are_those_of_the_client` in tests/unit/test_import_check.py; the
open form is in tests/unit/test_open_analysis_bugs.py.
