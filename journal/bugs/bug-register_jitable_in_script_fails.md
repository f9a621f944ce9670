# A script's `register_jitable` helper did not compile on workers

**Found by** an independent model that tested analysis code.

**Symptom.** numba raised `TypingError`. A script's `functools.singledispatch` function could not be submitted.

**Cause.** A function was pickled without its entries in a registry.

**Fix.** Both are registered again when they are loaded.

**Test.** `test_overloads_that_a_cell_registers_are_shipped` in tests/unit/test_jitclass_in_script.py, and
`test_generic_function_of_a_cell_keeps_its_implementations` in tests/unit/test_script_state.py.
