# A module's fallback for a read-only directory was skipped

**Found by** an independent model that tested the latest changes to code shipping.

**Symptom.** A module with `try: directory.mkdir()` and `except OSError:` wrote its cache or log into an absent directory, and was refused.

**Cause.** [`os.mkdir` ignored the error](bug-module_that_creates_plot_directory_refused.md) for every import.

**Fix.** It does so only where the import would certainly fail: the user's code makes the call, outside any `try` or `with` block.

**Test.** `test_import_with_a_fallback_for_a_read_only_directory_takes_it` in tests/unit/test_directories_of_imports.py.
