# `./` was matched as a logical name

- **Found by:** an independent model that tested the clients and connectors.
- **Symptom:** `./dy/*.root` read `dy` under the storage root, not under the working directory.
- **Cause:** Normalization removed `./` before logical names got their precedence.
- **Fix:** A pattern with `./` that matches a file on the client is sent as an absolute path.
- **Test:** `test_path_that_starts_with_a_dot_is_no_logical_name`
