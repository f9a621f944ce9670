# A chunk without selected events failed the query

- **Found by:** an independent model that tested analyses.
- **Symptom:** An empty sum over `axis=0`, an empty column and a tuple with an empty dict had other types than in other
  chunks.
- **Cause:** Merging compared the types of empty values too.
- **Fix:** An empty array or column is an identity. A plain list that meets a list of histograms is merged by index. An
  empty array still does not fit an array of one number: that is more likely a selected event that should be in a
  `Column`, and summing those would be silently wrong.
- **Test:** `tests/unit/outputs/test_empty_selections.py`.
