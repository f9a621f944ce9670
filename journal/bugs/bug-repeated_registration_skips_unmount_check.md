# A repeated registration skipped the check for lost directories

- **Found by:** an independent model that tested the clients.
- **Symptom:** With a root unmounted, the same registration from another working directory, or with its patterns
  reordered, replaced the data set by a smaller one.
- **Cause:** Registrations were compared by their encoded pattern lists, which have an order and the client's working
  directory.
- **Fix:** They are compared as sets, without local paths. The check for emptied directories applies whatever the
  patterns are.
- **Test:** `tests/cluster/test_complete_listings.py`
