# `Runner` gave two files one path

- **Found by:** an independent model that tested the clients.
- **Symptom:** With `nano_1.root` and `ext/nano_1.root`, both had the same `filename`, and the work items lacked one
  file.
- **Cause:** `FilesetEntry` guessed each file's path from the suffixes of the fileset's paths.
- **Fix:** The scan returns which pattern matched which file. `Runner` scans first, builds its analysis with that table,
  and submits the scanned manifests. Queries that were stored earlier keep their names on `resume`.
- **Test:** `tests/cluster/test_runner_inputs.py`
