# A worker sent its token to any XRootD server

- **Found by:** an independent model that tested the system under stress.
- **Symptom:** A user named a URL of their own server, which received the worker's bearer token.
- **Cause:** Only the HTTP backend compared a URL with the storage roots. XRootD's client presents every credential of
  its process to any server that asks.
- **Fix:** URLs under no storage root are scanned and read by processes that have none of the node's variables and
  cannot read its credential files. Restricting the protocols with `XrdSecPROTOCOL` was rejected, since URL parameters
  can select protocols and key files. The URL scanner no longer needs a separate reader process, which is removed.
- **Cost:** A server that needs the node's credentials must be a storage root. A worker that reads other URLs has a
  second pool of readers.
- **Test:** `tests/cluster/test_storage_credentials.py`, with a dummy shared key
