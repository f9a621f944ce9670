# Workers skipped or reordered the client's imports

**Found by** an independent model that tested analyses.

**Symptom.** A correction that a lazily imported module had registered was missing, and a defaults module overrode an
overrides module.

**Cause.** Without a changed variable, an executor imported only what the pickle named, in the pickle's order.

**Fix.** The artifact lists the modules, and executors import them as the reference import did. The order is that in
which the client's imports started, or ended for modules imported before livehist. If the code uses `import_module`,
`__import__` or `__subclasses__`, the list has every shipped module that the client has imported.

**Cost.** An executor also imports reachable modules that the analysis never calls.

**Test.** `test_module_that_the_client_has_imported_is_imported_with_its_changes` and
`test_modules_are_imported_in_the_order_of_the_client` in tests/unit/test_import_check.py.
