# A log file in `output_directory` had only each executor's first chunk

- **Found by:** an independent model that tested the clients, connectors and derived data.
- **Symptom:** The query was complete, with 1,000 of 9,000 lines.
- **Cause:** The `logging.FileHandler` outlived the chunk, and wrote the later lines to the unlinked file.
- **Fix:** A [file that stays open](bug-open_file_in_output_directory_truncated.md) fails the query, by name.
- **Test:** `tests/unit/test_open_output_files.py`.
