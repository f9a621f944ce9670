# A Parquet skim failed if a list or string was missing in a whole chunk

- **Found by:** an independent model that tested derived data.
- **Symptom:** Each executor that promoted the column exited, and the query failed after `unavailable_timeout`.
- **Cause:** `ak.to_arrow_table` raises `IndexError` for an option type over an empty array of lists.
- **Fix:** The empty array gets one item, which stays masked. Any `LookupError` of a writer is now an `OutputError`.
- **Test:** `tests/unit/test_skim_schemas.py`.
