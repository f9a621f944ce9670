# A corrupt SQLite log undid confirmed commits

**Found by** an independent model that tested the design by reading it.

**Symptom.** After a crash with one flipped bit in `metadata.sqlite-wal`, a sole master started in an earlier state,
deleted a confirmed result and accepted a revoked token.

**Cause.** SQLite takes the first frame with a wrong checksum for the end of its log.

**Fix.** The database counts its commits, and the count is also flushed to a separate file before a commit is
confirmed. A master whose database has fewer commits does not start. The check uses a read-only connection, because
closing any other deletes the log. It also runs SQLite's integrity check and verifies the checksum of the records.

Cost: one more fdatasync per commit.

**Test.** `tests/unit/test_record_checksum.py`.
