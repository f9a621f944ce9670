# A friend's trial was mixed with its full version

- **Found by:** an independent model that tested derived data.
- **Symptom:** A query read a trial's values for one file and the full version's for the others.
- **Cause:** If no single version covered the data set, each file took its newest.
- **Fix:** The versions of one query are considered together, newest query first. A data set that only several queries
  cover is refused.
- **Test:** `tests/unit/test_input_matching.py`
