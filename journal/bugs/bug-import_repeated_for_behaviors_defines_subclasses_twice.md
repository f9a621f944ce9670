# An import that was repeated for the script's behaviors defined its classes twice

**Found by** an independent model that tested the latest changes to code shipping.

**Symptom.** `Weight.__subclasses__()` listed a class twice, so its weight was applied twice.

**Cause.** An executor [repeated a failed import](bug-module_imported_before_behaviors_of_script.md) without undoing the first attempt.

**Fix.** That change was reverted, so the query fails with an error again.

**Test.** The expected failure `test_import_of_a_module_has_the_behaviors_of_vector_that_the_script_registers` in tests/unit/test_script_state.py.
