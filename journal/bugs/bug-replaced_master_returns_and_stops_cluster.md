# With an external etcd, a replaced master that booted again stopped the cluster

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** The old master won a term and kept it, although no node accepted its revoked certificate.
- **Cause:** Each starting master overwrote etcd's list of masters with its own.
- **Fix:** A master that has had a disk at an address which the list lacks waits, and logs why. It starts once a peer
  lists it again. A disk that was moved there from a listed address starts at once.
- **Test:** `test_replaced_master_waits_until_a_peer_lists_it_again` in `tests/cluster/test_external_etcd.py`.
