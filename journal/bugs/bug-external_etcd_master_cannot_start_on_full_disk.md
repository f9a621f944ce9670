# With an external etcd, a master could not start on a full disk

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** The master exited with `ENOSPC` at every start, so no result could be read or deleted.
- **Cause:** It rewrote `external-etcd-id` with the same content, and after an upgrade had to create its disk's ID.
- **Fix:** The first file is written only if it is missing. The second is left to a later start if the disk refuses it.
- **Test:** `test_store_opens_on_a_full_disk`
