# One storage server's outage refused queries on other sites' files

- **Found by:** an independent model that tested the clients and connectors.
- **Symptom:** A query on a named local file failed while the server of an HTTP root was down.
- **Cause:** A root counted as reachable if its node was, and the failed lookup of replicas ended the scan.
- **Fix:** A scan of named files is repeated without the roots that fail. It still fails if a name then has no match.
- **Test:** `test_http_root_is_asked_for_its_registered_files`
