# With an external etcd, masters served from old copies of their disks

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** Each state directory had been copied to a new disk, which was mounted over the original. After a start
  without the mounts, the result of a complete query was unreadable.
- **Cause:** A copy has its original's ID. The [first disk](bug-external_etcd_masters_serve_from_leftover_disks.md) of
  each master also stayed valid for good, so an original that an empty disk had replaced had the same effect.
- **Fix:** Each start is counted on the disk and then in etcd. A disk with a lower count is another disk. The first disk
  needs one running peer, so three of them cannot start each other. A sole master refuses any disk but its last.
- **Cost:** Restoring only a sole master's directory, from before its last start, needs the file `disk-is-current`.
- **Limit:** A copy looks current until the master's next start.
- **Test:** `tests/cluster/test_external_etcd.py`.
