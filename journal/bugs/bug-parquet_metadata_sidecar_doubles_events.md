# A Parquet `_metadata` file doubled the event count

- **Found by:** an independent model that tested the clients and connectors.
- **Symptom:** `dy/*` matched the summary file, whose row groups were counted as its own.
- **Cause:** `ColumnChunk.file_path` was ignored.
- **Fix:** A file whose columns are in other files is refused.
- **Test:** `tests/cluster/test_named_inputs.py`
