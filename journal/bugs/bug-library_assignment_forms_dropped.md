# Assignments to a package were dropped in most syntaxes

**Found by** an independent model that tested analyses.

**Symptom.** An assignment in a `%%time` cell, in a file of `%run`, after `if`, in a tuple, or of a numpy scalar to an
item had no effect on the workers.

**Cause.** A regular expression searched the starts of lines, and a container whose `repr` is not a literal was skipped.

**Fix.** The sources are parsed, with the arguments of magics and the files of `%run`; names resolve through the
namespace or the imports. Such a container receives its assigned items, or all if a key is computed.

**Test.** `test_assignment_to_an_installed_package_is_shipped_in_any_syntax` in tests/unit/test_import_check.py.
