# NanoEvents lacked nullable Parquet columns

- **Found by:** an independent model that tested the clients and connectors.
- **Symptom:** A weight that pyarrow had appended was not in `events.fields`.
- **Cause:** coffea's form builder for ROOT rejects option types, and such columns were left out.
- **Fix:** Option types of Parquet columns are removed. A null list is empty and a null float is NaN, as in coffea;
  another null raises when it is read.
- **Test:** `tests/cluster/test_runner_inputs.py`
