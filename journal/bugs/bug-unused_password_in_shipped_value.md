# A password from the command line can be sent with a value that holds it (open)

**Found by** an independent model that tested the repairs of script state.

**Symptom.** It is stored with the query if a cached `get_options()` returns it, or if a module's import computes with it and the option
is not named like a credential, or the code quotes the variable's name.

**Cause.** Such values differ from a worker's, so they are shipped whole.

**Fix.** None. Recognizing more options [replaced ordinary settings](bug-value_of_option_named_key_is_replaced.md), and leaving the
values out gives wrong results. Pass credentials in environment variables, which are recognized.

**Test.** An expected failure in tests/unit/test_hidden_module_state.py.
