# A long repair kept restarting the readers of a skim

- **Found by:** an independent model that tested the fixes of derived data.
- **Symptom:** A chunk of 25 s never finished while the skim got its third copies.
- **Cause:** Each round of 10 s updated the manifest, which replaced the reader's job.
- **Fix:** A running query gets a new job only once some file has no usable replica in its manifest.
- **Test:** `tests/unit/test_derived_repair.py`.
