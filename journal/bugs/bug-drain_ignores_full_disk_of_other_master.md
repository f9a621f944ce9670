# A master was drained while another's disk was full

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** Its restart ended running queries as `incomplete`.
- **Cause:** The drain checked only that the other masters could vote in etcd.
- **Fix:** It raises `DiskFullError` if another master has no space for new blobs. The tester's script still
  exits 1, because it takes that exception for a successful drain. An independent model confirmed that.
- **Test:** `test_master_is_not_drained_while_another_has_no_space`
