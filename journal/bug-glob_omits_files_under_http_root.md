# A glob dropped files whose last replica was under an HTTP root

- **Found by:** an independent model that tested the clients.
- **Symptom:** After a local replica was deleted, a refresh dropped the file although its HTTP replica was intact.
- **Cause:** An HTTP root was asked only for the names that other roots listed.
- **Fix:** It is also asked for each matching name that a registered data set has there. HTTP cannot list a file that
  nobody has named, so the client warns of that root; a refusal would forbid every glob in such a cluster.
- **Test:** `tests/cluster/test_complete_listings.py`
