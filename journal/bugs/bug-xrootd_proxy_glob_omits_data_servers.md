# A glob at an XRootD proxy omitted files

- **Found by:** an independent model that tested the clients and connectors.
- **Symptom:** A root that was a proxy for a redirector contributed no matches.
- **Cause:** The listing of any host that is not a manager was trusted.
- **Fix:** A glob at a proxy is refused, unless `data_server_count = 1` declares that its origin is one server.
- **Test:** `tests/unit/events/test_content_identity.py`
