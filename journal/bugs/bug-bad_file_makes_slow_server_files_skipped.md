# One bad file made a slow server's other files unreadable

- **Found by:** an independent model that tested the clients and connectors.
- **Symptom:** After status 500 for one file, intact files timed out after 1 s and were skipped.
- **Cause:** Any exhausted request opened the circuit breaker for its whole server.
- **Fix:** An error response opens it only for its URL. While it is open, a server gets twice its longest response time so far.
- **Test:** `tests/unit/events/test_unusual_files.py`
