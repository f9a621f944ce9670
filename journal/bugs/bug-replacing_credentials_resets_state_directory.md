# Replacing the credentials reset an edited state directory

**Found by** an independent model that tested the fixes of isolation and provisioning.

**Symptom.** After `secrets/` was deleted, `init` reset a master's edited `state_directory`, so it started with an
empty catalog.

**Cause.** Without a record of the previous topology, every required key counted as unedited.

**Fix.** Only the keys that connect the nodes do. A difference in `state_directory` or `address` is refused.

**Test.** `test_setting_that_may_come_from_an_unrecorded_topology_is_neither_kept_nor_reset` in
`tests/unit/test_repeated_init.py`.
