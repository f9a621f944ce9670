# A download failed if its files moved meanwhile

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** `ReadError`, although every file had two intact copies.
- **Cause:** The client tried only the replicas of its first listing.
- **Fix:** The leader serves a request for a former replica from the file's current ones.
- **Test:** `tests/cluster/test_derived_durability.py`.
