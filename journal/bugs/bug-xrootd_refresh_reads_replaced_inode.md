# An open XRootD file hid its replacement

- **Found by:** an independent model that tested the clients.
- **Symptom:** Within 30 s of a query, a refresh after `mv` succeeded with the old content.
- **Cause:** The server gives all clients of a path one descriptor, and readers kept it open. The stamp came from that
  descriptor.
- **Fix:** A scan compares the descriptor's status with that of the path on the same data server, and waits up to 6 s
  for them to agree. A file is closed after 2 s without a read and reopened on demand, so the cluster's own readers do
  not block that.
- **Cost:** One more round trip per scanned file.
- **Test:** `tests/unit/events/test_content_identity.py`
