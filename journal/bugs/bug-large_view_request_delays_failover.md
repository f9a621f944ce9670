# One view request delayed a new leader

- **Found by:** an independent model that tested the core.
- **Symptom:** All queries waited until a large result had been copied from a peer.
- **Cause:** The leader's start took the lock of every query, which the request held.
- **Fix:** The start takes no lock, since no change is served before it.
- **Test:** `test_new_leader_starts_while_a_view_request_loads_a_result`
