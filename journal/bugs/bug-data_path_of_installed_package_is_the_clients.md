# A path into an installed package was the client's

**Found by** an independent model that tested the fixes of analysis code.

**Symptom.** `importlib.resources.files(package)` at a module's top level pointed into the client's installation, so an
optional file was skipped.

**Cause.** Digests omitted only the working directory and the import roots, so [the executor's
check](executor-import-check.md) took the client's value.

**Fix.** They omit the directory of installed packages too, and an executor keeps a path in its Python installation. Any
other absolute path that it takes from the client is refused on use if only the client has it.

**Test.** `test_path_in_an_installed_package_is_that_of_the_worker` in tests/unit/test_import_check.py.
