# `verify_dataset` called an intact copy changed

- **Found by:** an independent model that tested the fixes of derived data.
- **Symptom:** It did so if the copy was made from a node that had lost its index.
- **Cause:** The placeholder index of the copy had no entries.
- **Fix:** It gets the cluster boundaries of the file's record.
- **Test:** `tests/cluster/test_derived_durability.py`.
