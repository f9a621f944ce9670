# A master that was upgraded on a full disk never freed it

- **Found by:** a model that read the fix for [disks that are mounted in turn](bug-mounting_masters_in_turn_destroys_state.md).
- **Symptom:** Deleting results freed no space on that master. 188a457 would have deleted their blobs.
- **Cause:** A master deletes blobs only for its own etcd cluster. It learned that ID from its running member, and
  needed space both to run it and to store the ID.
- **Fix:** While `state.json` has no ID, the master reads it from the start of etcd's log.
- **Test:** `tests/cluster/test_etcd_full_disk_upgrade.py`.
