# A page switched to another region when it reconnected

- **Found by:** an independent model that tested the clients, connectors and pages.
- **Symptom:** After an interrupted tunnel, a plot showed another category of a growing axis.
- **Cause:** Only the connection's feed remembered the default category.
- **Fix:** The web server keeps the plots of its last 32 queries, and a new feed starts from them.
- **Test:** `test_new_connection_keeps_the_default_category`.
