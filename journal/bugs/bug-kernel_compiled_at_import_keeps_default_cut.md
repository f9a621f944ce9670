# A kernel that the import compiled kept a default

**Found by** an independent model that tested analysis code.

**Symptom.** With a cut from an undeclared variable, a numba function with a signature used the default.

**Cause.** The client's value was assigned after the compilation. Only replacements of machine-dependent values checked for that.

**Fix.** Every assignment of the client's values does, and refuses with the steps that avoid it.

**Test.** `test_kernel_that_the_import_compiles_with_another_value_is_refused` in tests/unit/test_hidden_module_state.py.
