# The documented cleanup after a restore deleted a published skim

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** A master was restored to a time at which a skim was running, and completed it again. Its log then named
  that query, and the manual said to delete the query's directory, which also had the published files.
- **Cause:** The message did not say whether other files of the query were needed.
- **Fix:** It appears only if the metadata has no record and no file of the query. Otherwise another message, without a
  cleanup, says that needed files are there.
- **Cost:** The unknown files stay until the query and its data sets are deleted.
- **Test:** `tests/unit/test_unknown_derived_files.py`.
