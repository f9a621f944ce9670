# A module's import overwrote the script's assignment to a package

**Found by** an independent model that tested analyses.

**Symptom.** The workers used the value that a module had assigned at its import, not the script's later one.

**Cause.** Literals were assigned only before the imports.

**Fix.** They are assigned before the imports, which may derive values from them, and again afterwards.

**Test.** `test_assignment_to_an_installed_package_is_shipped_in_any_syntax` in tests/unit/test_import_check.py.
