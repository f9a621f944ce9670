# A corrupt Parquet footer aborted `run_local`

- **Found by:** an independent model that tested the fixes of values, with parquet-testing's ARROW-RS-GH-11261 file.
- **Symptom:** The user's process ended with SIGABRT.
- **Cause:** That file was not available for the fix. Of 1,290 single-bit changes to the footer of a generated file, 14
  aborted, all in pyarrow's `RowGroupMetaData.column`, which does not catch the C++ exception for size statistics that
  contradict the schema. Whether the original file has this cause is unconfirmed.
- **Fix:** Before it lists the columns, the indexer has pyarrow plan a read of a mapping of zeros, which runs the same
  checks in a call that raises. Only the errors of those checks are passed on, by their text: an allowlist of expected
  errors would refuse valid files after a change in pyarrow. Reading the real file would transfer all of it.
- **Cost:** 0.08 s of indexing per 100,000 column chunks.
- **Test:** `test_footer_that_would_abort_pyarrow_is_refused`.
