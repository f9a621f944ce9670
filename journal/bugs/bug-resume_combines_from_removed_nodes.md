# A resumed skim read its parts from removed nodes

- **Found by:** an independent model that tested derived data.
- **Symptom:** Every `resume()` failed to promote the types, although the drain had moved all files.
- **Cause:** Combinations named the replicas from when the parts were saved.
- **Fix:** Each attempt gets the last audit's replicas.
- **Test:** `tests/unit/test_publication.py`.
