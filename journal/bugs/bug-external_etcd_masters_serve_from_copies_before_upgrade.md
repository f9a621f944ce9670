# With an external etcd, masters served from copies that 188a457 had left

- **Found by:** an independent model that tested the fixes of cluster identity and upgrades.
- **Symptom:** As with [later copies](bug-external_etcd_masters_serve_from_copied_disks.md), a result was unreadable after the mount.
- **Cause:** Such a copy has no disk ID. The absence of that file was also the operator's way to accept a disk.
- **Fix:** A disk without an ID is accepted only while etcd has none for its master. The operator creates
  `disk-is-current` instead, which one start consumes. A master that is already waiting notices both files.
- **Test:** `test_copy_of_a_disk_needs_both_peers_once_the_other_has_started` in `tests/cluster/test_external_etcd.py`.
