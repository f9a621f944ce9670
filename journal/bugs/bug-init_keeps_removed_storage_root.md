# init kept a storage root that the topology had removed

**Found by** an independent model that tested the fixes of isolation and provisioning.

**Symptom.** In the first `init` after an upgrade, or after `secrets/` was deleted, a removed root or `metrics_host`
stayed in service. This was a regression of the fix of repeated_init_resets_node_settings.

**Cause.** Without a record of the previous topology, a key that differed from its default counted as an edit.

**Fix.** Without that record, a difference in any key that a topology can set is refused.

**Test.** `test_setting_that_may_come_from_an_unrecorded_topology_is_neither_kept_nor_reset` in
`tests/unit/test_repeated_init.py`.
