# A failover left a skim with one file per chunk

- **Found by:** an independent model that tested a cluster of 60 workers.
- **Symptom:** The new leader published it at once, uncombined.
- **Cause:** An optional combination was abandoned at its first failure, before any site had attached.
- **Fix:** It is retried for 10 s.
- **Cost:** A publication whose small parts are lost starts their recomputation 10 s later.
- **Test:** `tests/unit/test_publication.py`.
