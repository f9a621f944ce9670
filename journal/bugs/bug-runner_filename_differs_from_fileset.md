# `Runner` replaced a path by its logical name

- **Found by:** an independent model that tested the clients and connectors.
- **Symptom:** A path through a link, or with a doubled slash, reached the processor as the logical name.
- **Cause:** `FilesetEntry` guessed each file's path from the suffixes of the fileset's paths.
- **Fix:** The scan returns which pattern matched which file. `Runner` scans first, builds its analysis with that table,
  and submits the scanned manifests. Queries that were stored earlier keep their names on `resume`.
- **Test:** `tests/cluster/test_runner_inputs.py`
