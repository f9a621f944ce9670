# With an external etcd, two masters served from leftovers below their mount points

- **Found by:** an independent model that tested the fixes of the masters' stores.
- **Symptom:** Each had once started on its empty mount point. Later both did, and their result was unreadable after the mount.
- **Cause:** Such a start leaves the metadata's ID behind, which then passed for the real disk.
- **Fix:** Each disk has a random ID, and etcd has those of each master's first and last one. Any other disk needs both
  peers. With only the last, a master that returned to its real disk and one with an empty disk waited for each other.
- **Test:** `test_master_that_returns_to_an_earlier_disk_needs_its_peers` in `tests/cluster/test_external_etcd.py`.
