# Friend files were swapped if their names had two numbers in another order

- **Found by:** an independent model that tested the clients and connectors.
- **Symptom:** `run1/job2` got the rows of `job1_run2`.
- **Cause:** Numbers were compared by position, without the words that label them.
- **Fix:** If both sides have the same labeled numbers, those pair the files.
- **Test:** `tests/unit/test_attached_friends.py`
