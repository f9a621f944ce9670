# `cancel()` was wrong or ignored during a publication

- **Found by:** an independent model that read the code; the simulator confirmed both forms.
- **Symptom:** After a failover between the publication and `complete`, a query could end `cancelled` although it had
  replaced a data set. For a user at the quota, `cancel()` and `stop()` waited for as long as the publication did.
- **Cause:** The new leader did not check for published data sets. The quota's command came first, and so hid the user's,
  although it does not end a publication.
- **Fix:** A query that has published completes, if it can within 60 s. A stop or cancellation replaces the quota's command.
- **Test:** `tests/simulation/test_requests_during_publication.py`
