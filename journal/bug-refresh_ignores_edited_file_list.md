# Open: a refresh does not read an edited file list

- **Found by:** an independent model that tested the clients and connectors.
- **Symptom:** After a line was added to `files.txt`, a refresh succeeded without that file.
- **Cause:** The client expands the list, and the catalog stores only its lines.
- **Fix:** None yet; register the data set again. The manual and the docstring say so. A fix must store the list's path
  and digest with the patterns, which needs a new format, and refuse a refresh from a client that cannot read it. That
  was not attempted.
- **Test:** `test_refresh_finds_a_file_that_was_added_to_its_list`, which is expected to fail
