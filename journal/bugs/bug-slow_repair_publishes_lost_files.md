# A skim was published with lost files

- **Found by:** an independent model that tested a cluster of 60 workers.
- **Symptom:** Two disks were erased during a slow repair. The query was complete, and its download failed for good.
- **Cause:** The publication used the listings from before the repair.
- **Fix:** It decides when listings arrive, without those of nodes that have restarted since they were requested. A
  repair starts no copy after 10 s, and is followed by a new audit.
- **Cost:** One more round of listings for each publication.
- **Test:** `tests/unit/test_publication.py`.
