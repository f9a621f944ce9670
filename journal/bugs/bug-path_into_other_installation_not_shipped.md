# A path into another installation was not shipped

**Found by** an independent model that tested the second fixes of analysis code.

**Symptom.** The script changed a module's path from one release's `site-packages` to another's, and workers used the
first.

**Cause.** Digests omit that directory, since a worker has its own.

**Fix.** The reference import, which has the client's installation, compares a variable that is such a path exactly. One
inside a container is still compared without its installation.

**Test.** `test_change_of_the_installation_in_a_path_is_shipped` in tests/unit/test_import_check.py.
