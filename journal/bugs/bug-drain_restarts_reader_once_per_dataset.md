# A drain restarted a reader's job once for each of its data sets

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** A running query of 400 skims made no progress for 37 to 45 s while both holders of their files were drained.
- **Cause:** Each new manifest was committed to the query by itself, and each such commit starts a new job.
- **Fix:** A query gets all new manifests of one writing query in one commit. Skims of different writing queries can still cause a restart each.
- **Test:** `tests/unit/test_manifest_updates.py`
