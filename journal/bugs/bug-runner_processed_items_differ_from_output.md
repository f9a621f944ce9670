# `processed` differed from the output

- **Found by:** an independent model that tested the clients.
- **Symptom:** With `skipbadfiles`, the output had events of items outside `processed`, so running those again counted
  events twice.
- **Cause:** Work items only selected entries, and the cluster chose its own chunk boundaries.
- **Fix:** The submission carries the items' boundaries, and plan version 3 makes each item one chunk. `run` does this
  for a fileset too if `skipbadfiles` is set. An item that a limit cuts is listed with its covered part. Running the
  query again without the partly covered items was rejected: it doubles the work, and could publish a partial skim.
- **Cost:** Such chunks do not follow the file's clusters, so neighbours read a basket twice, as in coffea.
- **Test:** `tests/cluster/test_runner_inputs.py`
