# Each chunk on a silent server waited for its own request

- **Found by:** an independent model that tested the clients and connectors.
- **Symptom:** 400 chunks of one file did not end within 95 s.
- **Cause:** During an outage, every request still waited for 1 s.
- **Fix:** After a request has timed out, those for the same file fail at once for 2 s. Each file still gets its own
  request, since a server can stall on only some of them.
- **Test:** `test_chunks_of_a_file_on_a_silent_server_share_one_request`
