# With an external etcd, three masters served from empty mount points

- **Found by:** an independent model that tested the fixes of the masters' stores.
- **Symptom:** They confirmed results, which were unreadable once the disks had been mounted.
- **Cause:** Each of three masters adopted the metadata's ID as if it alone had a new disk.
- **Fix:** etcd records which masters have stored the ID. One of those that lacks it starts only once its peers answer, which
  they do only with theirs. That is the rule of the masters' own etcd.
- **Cost:** With one disk lost and another master down, the cluster waits for that master.
- **Test:** `test_master_that_has_lost_its_disk_waits_for_both_peers` in `tests/cluster/test_external_etcd.py`.
