# The default of a named tuple's or pydantic field was the worker's

**Found by** an independent model that tested analysis code.

**Symptom.** A default from an option or variable was silently another.

**Cause.** It is in `__new__`, or in a compiled validator, and neither was compared.

**Fix.** Both are variables. Setting a model's defaults rebuilds the user's models. Edits of `__new__` and of property setters without a
reload are now refused like others.

**Test.** `test_default_of_a_field_is_that_of_the_client` and `test_edit_without_a_reload_is_refused` in
tests/unit/test_hidden_module_state.py.
