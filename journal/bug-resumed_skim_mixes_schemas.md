# A skim that was resumed after an upgrade had two schemas

- **Found by:** an independent model that tested operations.
- **Symptom:** The parts from before the upgrade had the record `Muon`, and the others `Muon_pt`.
- **Cause:** Nothing recorded which release had written a part.
- **Fix:** Parts of earlier releases have a shorter type key. Those whose column names no new part has are recomputed
  before the publication.
- **Cost:** Those saved chunks run again, once.
- **Test:** `tests/unit/test_publication.py`.
