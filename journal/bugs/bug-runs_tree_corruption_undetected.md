# Corruption of the `Runs` tree went undetected

- **Found by:** an independent model that tested the clients.
- **Symptom:** `sum_runs` gave a wrong sum of weights after a media error in a hashed file.
- **Cause:** Checksums per 32 KiB were stored only if the event tree had a branch that uproot reads.
- **Fix:** Every hashed file gets them. A registration, refresh or verification adds them to an older index.
- **Cost:** 256 KiB of index per 2 GB. The first refresh after the upgrade reads each file once.
- **Test:** `tests/unit/events/test_content_identity.py`
