# A running master followed two peers of another cluster

- **Found by:** an independent model that tested the fixes of etcd membership.
- **Symptom:** Two masters restarted on a leftover bootstrap below their mount points. Its leader deleted the third master's
  blobs, and that master adopted its counters, which then outdated both real disks.
- **Cause:** The fix of mounting_masters_in_turn_destroys_state compared IDs only before the admission. A running master
  fails over to its peers' etcd, and obeyed any leader's deletions.
- **Fix:** A member stores the cluster ID that its own etcd reports, and takes a response with another for a failure. A
  master deletes blobs only after a read from its own cluster's quorum, which excludes a second one. Asking only the local
  member was rejected: on a full disk it cannot vote, and deletions are what frees that disk.
- **Cost:** One etcd read for each batch of deletions, at most about one a second.
- **Test:** `test_running_member_takes_nothing_from_two_peers_of_another_cluster` in `tests/cluster/test_foreign_masters.py`.
