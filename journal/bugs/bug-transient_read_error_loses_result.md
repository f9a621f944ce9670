# One transient read error made a blob unreadable for good

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** After a moment of EIO, a sole master never served an intact result or manifest again.
- **Cause:** The first failed read quarantined the only copy, and nothing read a quarantined file.
- **Fix:** A read of an absent blob verifies its quarantined file, and moves that back if it is intact. This covers wrong
  bytes from a bad cable too. Not quarantining on EIO was rejected: a bad sector would never be repaired from a peer.
- **Cost:** Each read of a blob that is really corrupt, and has not been replaced, hashes it again.
- **Test:** `test_blob_is_readable_again_after_a_transient_error` in `tests/unit/test_blob_directory.py`.
