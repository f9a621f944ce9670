# An optional column failed every processor

- **Found by:** an independent model that tested the clients, connectors and derived data.
- **Symptom:** A friend or skim with a column from `ak.max` failed each `Runner` query, even one that did not read it.
- **Cause:** coffea's `_lazify_form` raises for every option type but that of a boolean, and so does coffea on such a file.
- **Fix:** NanoEvents keep an RNTuple's option types at every depth. Turning `None` into NaN, as for Parquet, was
  rejected: `ak.is_none` and `ak.fill_none` would then silently differ from the analysis that wrote the column.
- **Test:** `test_optional_columns_keep_their_missing_values`.
