# A master and a sub-master that both started empty served as a new cluster

- **Found by:** a model that compared the code with the demand that every store has a cluster identity.
- **Symptom:** A host with both nodes started before its disk was mounted. The cluster listed no data set, and confirmed
  queries that vanished with the mount. With further sites it did so too, although those were ignored as foreign.
- **Cause:** Only sub-masters stored the cluster ID, and a leader served as soon as one of them was attached.
- **Fix:** Workers store the ID too. A sub-master ignores a worker with another one, and names it to the leader. While
  any foreign node reports, a leader serves only if it has both a query or data set and [more workers of its own](bug-head_node_without_disk_serves_as_new_cluster.md).
- **Rejected:** An empty sub-master could adopt the ID of its first worker. One stray worker would then take a whole
  site away from a healthy cluster.
- **Cost:** An intended new start needs `cluster-id.json` deleted on the workers too. Each worker writes that file once
  per term. An empty sub-master accepts its workers only after a leader has answered it. While no worker has
  reported, a new cluster delays changes for up to 3 s after the first sub-master's report.
- **Limit:** Nodes that are down cannot object. A master whose every running node is empty is a new cluster.
- **Test:** `tests/cluster/test_derived_durability.py`, `tests/unit/test_site_identity.py`.
