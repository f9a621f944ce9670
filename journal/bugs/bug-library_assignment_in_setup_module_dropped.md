# An assignment to a package in a setup module was dropped

**Found by** an independent model that tested analysis code.

**Symptom.** `import common_setup` in the script had no effect on workers.

**Cause.** Only the script's own statements were read, and the analysis did not import that module.

**Fix.** The local modules that the script imports, and that are not shipped, are read like the script.

**Test.** `test_assignment_to_a_package_in_a_module_that_only_the_script_imports_is_repeated` in tests/unit/test_script_state.py.
