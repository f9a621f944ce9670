# Mounting the masters' disks one at a time destroyed all three

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** Three masters had bootstrapped on empty mount points. As the operator mounted each disk and restarted its
  master, that disk rejoined the empty cluster, whose leader collected its blobs.
- **Cause:** Only sites compared cluster IDs. To a master, the other two were a quorum that showed its disk to be old or
  corrupt. etcd's own ID follows from the members' addresses, so it was equal too.
- **Fix:** A bootstrap draws an ID, which is in `state.json` (version 3), in the announcements and in etcd's cluster token.
  A member ignores peers with another one, and asks etcd nothing before it has heard a peer of its own. An empty disk adopts
  its peers' ID. A master deletes no blob [for another cluster's leader](bug-running_master_joins_leftover_cluster.md).
- **Cost:** An admission starts up to 0.25 s later. Clusters from before this change share the empty ID, which differs
  from that of every new bootstrap.
- **Test:** `tests/cluster/test_foreign_masters.py`, and `test_peers_of_another_cluster_are_ignored` in
  `tests/unit/test_etcd_admission.py`.
