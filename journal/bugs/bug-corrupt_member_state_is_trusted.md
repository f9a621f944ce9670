# A corrupt state.json was trusted

- **Found by:** an independent model that tested the operator's tools, as a lead.
- **Symptom:** A flipped bit in the name stopped every start. One in a counter would make a peer discard its data.
- **Cause:** Only invalid JSON counted as corrupt.
- **Fix:** The file has a checksum. A member whose file fails it rejoins, as it does without the file.
- **Test:** `test_corrupt_state_counts_as_absent` in `tests/unit/test_etcd_admission.py`.
