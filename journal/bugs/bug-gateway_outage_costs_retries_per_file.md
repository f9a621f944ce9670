# A server that failed every file cost all retries for each

- **Found by:** an independent model that tested the fixes of inputs.
- **Symptom:** A query on 800 files behind a failed gateway still ran after 120 s, with `unavailable_timeout=5`.
- **Cause:** Since error responses opened the circuit breaker only for their URL, they never opened it for the server.
- **Fix:** After three URLs without a success in between, the server's other requests get one attempt. They keep the
  full timeout, so a slow server's intact files are still read.
- **Test:** `tests/unit/events/test_unusual_files.py`
