# `Runner` ignored `treename`

- **Found by:** an independent model that tested the clients.
- **Symptom:** A fileset with `{path: tree}` read that tree although `treename` named another.
- **Cause:** `Runner` used the precedence of `register_dataset`, which is the opposite of coffea's.
- **Fix:** `parse_runner_fileset` applies coffea's: the entry's key, the argument, then the file's tree.
- **Test:** `tests/cluster/test_runner_inputs.py`, against coffea
