# With an external etcd, masters served from empty mount points at the upgrade

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** The result of a complete query was unreadable once the disks were mounted.
- **Cause:** 188a457 recorded no disks, so each master passed for a new one.
- **Fix:** A cluster that has served, and has no such record, gets an empty one for each master that it had. See
  [moved masters](bug-moved_external_etcd_master_skips_disk_check.md).
- **Test:** `test_master_without_its_disk_needs_both_peers_at_the_upgrade` in `tests/cluster/test_external_etcd.py`.
