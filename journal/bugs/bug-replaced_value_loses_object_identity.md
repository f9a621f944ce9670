# A replaced value held copies of the module's objects

**Found by** an independent model that tested the fixes of analysis code.

**Symptom.** `config["flavor"] == MUON` and `is NO_CUT` were false after a configuration had been replaced for the order
of a list in it.

**Cause.** The client's value was taken whole, and a pickle copies what it refers to.

**Fix.** `executor/value_merging.py` walks both values, and keeps every part of the executor's that is equal. That also
made the search for variables that share objects unnecessary: one that holds a differing part differs itself.

**Test.** `test_order_of_a_set_and_the_command_line_are_those_of_the_client` in tests/unit/test_import_check.py.
