# Deleting secrets/ and nodes/ renames workers (open)

**Found by** an independent model that tested the fixes of provisioning.

**Symptom.** With `nodes/` moved away and `secrets/` deleted, `init` renumbered a host's workers after an earlier
removal, and skims were unreadable.

**Cause.** The record of the nodes is under `secrets/`, which the manual said to delete in order to replace leaked keys.

**Fix.** The manual and the error message now name only the keys. An operator who deletes all of `secrets/` still gets
this; a second record outside it has not been tried.

**Test.** `test_replacing_the_keys_keeps_the_names_of_the_nodes` in `tests/unit/test_repeated_init.py` covers the
documented procedure. `test_nodes_keep_their_names_without_both_subdirectories` is expected to fail. It replaces the
tester's script, which failed in one rerun and passed in another.
