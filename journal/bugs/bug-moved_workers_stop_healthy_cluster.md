# A cluster refuses clients if half of its running workers come from another cluster

- **Found by:** an independent model that tested the fixes of cluster identity and upgrades.
- **Symptom:** A cluster with one worker was given a test cluster's worker, with its state directory. It served no client
  until that worker was stopped, or its `cluster-id.json` deleted. 188a457 served, and deleted that worker's derived files.
- **Why it stays:** The leader sees records, one worker of its own and one foreign worker. It sees the same on a
  [host without its disk](bug-head_node_without_disk_serves_as_new_cluster.md) that has taken one query before the other
  workers had booted, and there everything that it confirms is lost. The message names the worker and both remedies.
- **Rejected:** Serving if a node has known an earlier term of this metadata. One restart of the master on its empty
  mount point makes that true, and a restart is what an operator tries first.
- **Test:** `tests/unit/test_site_identity.py` has both sides of the limit, and this case as an expected failure.
