# Work items lost the parameters of their URLs

- **Found by:** an independent model that tested the clients.
- **Symptom:** Work items read the newest version of an object instead of `?versionId=1`, or lacked their token.
- **Cause:** `FilesetEntry` guessed each file's path from the suffixes of the fileset's paths.
- **Fix:** The scan returns which pattern matched which file. `Runner` scans first, builds its analysis with that table,
  and submits the scanned manifests. Queries that were stored earlier keep their names on `resume`.
- **Test:** `tests/cluster/test_runner_inputs.py`
