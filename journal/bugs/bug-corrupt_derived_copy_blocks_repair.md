# One corrupt copy blocked drains and the repair of other files

- **Found by:** an independent model that tested operations.
- **Symptom:** The leader retried the same source every 5 s, and never reached the files after it.
- **Cause:** It always copied from the first holder, and gave up the pair of nodes at the first failure.
- **Fix:** A failed read has all files of its source verified, and makes that the last choice. Corrupt copies are never
  sources.
- **Test:** `tests/unit/test_derived_repair.py`.
