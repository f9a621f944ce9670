# `stop()` after the last chunk left a skim unpublished

- **Found by:** an independent model that tested derived data.
- **Symptom:** The query was stopped with all its events, and had no data set.
- **Cause:** A stop interrupted the publication.
- **Fix:** A user's stop waits for it, for up to 60 s. A cancellation or a revocation still interrupts it.
- **Test:** `tests/cluster/test_derived_durability.py`.
