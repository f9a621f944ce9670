# A handle asked for a deleted manifest

- **Found by:** an independent model that tested the core.
- **Symptom:** `result()` blocked for `reconnect_timeout` after a drain and a master restart.
- **Cause:** The plan was loaded from the handle's earlier information.
- **Fix:** The manifests of the received view replace a load that has not succeeded.
- **Test:** `test_plan_is_loaded_from_the_manifest_that_has_replaced_a_deleted_one`
