# An entry list lost a changed file under another data set name

- **Found by:** an independent model that tested derived data.
- **Symptom:** A list of 400 events gave 300 on a glob after one file was rewritten.
- **Cause:** Under another name, files are matched by content, and unmatched selections raised only if nothing at all
  had matched.
- **Fix:** An unmatched, non-empty selection is refused if another file of its data set matched, or if the query has a
  file that matched nothing.
- **Cost:** A list can no longer be applied to a subset of its data set's files under another name.
- **Test:** `tests/unit/test_input_matching.py`
