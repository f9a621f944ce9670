# `--tree` did not apply to `--friend`

- **Found by:** an independent model that tested the clients and connectors.
- **Symptom:** The friend's tree `Events` was attached to another tree of the main files.
- **Cause:** The command parsed the main patterns with the tree, but did not pass it on.
- **Fix:** It passes it to `register_dataset`.
- **Test:** `tests/cluster/test_named_inputs.py`
