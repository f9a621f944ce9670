# With an external etcd, a moved master skipped the check of its disk

- **Found by:** a model that read the fix for [leftover disks](bug-external_etcd_masters_serve_from_leftover_disks.md).
- **Symptom:** At new addresses, or at the first start after an upgrade, two masters on empty mount points formed a
  majority. A moved sole master and its original, if that still ran, took the term from each other, and each
  committed blobs that the other lacked.
- **Cause:** etcd has the disks' IDs by address, and an address without a record passed for a first start.
- **Fix:** Once every master has had a disk, an unknown disk needs both peers at any address. A disk that etcd knows at a
  former address takes that record along. Each transaction requires the master's own record, so
  the original commits nothing more, and refuses to start.
- **Cost:** One more condition in each transaction.
- **Test:** `tests/cluster/test_external_etcd.py`.
