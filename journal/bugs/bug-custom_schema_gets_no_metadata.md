# A schema got empty metadata

- **Found by:** an independent model that tested the clients and connectors.
- **Symptom:** A schema that chose a branch by the data set's metadata used its default.
- **Cause:** The schema was applied once per set of branches, with `{}`.
- **Fix:** The shared application gets a probe. A schema that reads it is applied for each chunk, with the real
  metadata.
- **Cost:** Such a schema costs as much per chunk as in coffea.
- **Test:** `tests/cluster/test_runner_inputs.py`
