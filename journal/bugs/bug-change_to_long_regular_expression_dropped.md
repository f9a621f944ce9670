# A change to a long regular expression was dropped

**Found by** an independent model that tested the second fixes of analysis code.

**Symptom.** A name that the script appended to a module's pattern was ignored.

**Cause.** A pattern was hashed by its `repr`, which has 200 characters.

**Fix.** It is hashed by its text and flags.

**Test.** `test_order_of_a_set_and_the_command_line_are_those_of_the_client` in tests/unit/test_import_check.py.
