# A file that stayed open in `output_directory` was published without its rows

- **Found by:** an independent model that tested the clients, connectors and derived data.
- **Symptom:** The query was complete, and its text files had 0 of 9,000 lines.
- **Cause:** The executor stored and unlinked each file when the call returned. Its buffer later went to the unlinked file.
- **Fix:** If the executor still has such a file open for writing, it flushes Python's streams and collects garbage. That
  closes what the call has abandoned in a reference cycle. A file that is still open then fails the query, by name.
- **Rejected:** Flushing alone, since gzip, zip and Parquet write a footer when they close. Refusing every open file,
  since `uproot.recreate` without `with` is common, and its file is complete.
- **Cost:** A writer that flushes by itself and stays open, such as a logging handler, must now be closed too.
- **Test:** `tests/unit/test_open_output_files.py`.
