# A changed path into an installed package kept its default

**Found by** an independent model that tested the second fixes of analysis code.

**Symptom.** The script pointed a cached configuration at another file of a package, and workers used the original.

**Cause.** The merge kept every path under the executor's Python installation.

**Fix.** It keeps only the interpreter, its prefixes, and a temporary path that exists or has the client's base name.
Digests already omit the directory of installed packages.

**Test.** `test_change_to_a_cached_path_in_an_installed_package_is_shipped` in tests/unit/test_function_caches.py.
