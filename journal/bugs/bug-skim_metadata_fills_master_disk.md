# Inherited metadata filled the master's disk

- **Found by:** an independent model that tested the system under stress.
- **Symptom:** A query with 1 MB of metadata and 300 skims filled a 256 MiB disk, and ended the term.
- **Cause:** Each skim stores its own copy of its source's metadata, without any limit.
- **Fix:** A query fails at its first commit if its data sets would inherit more than 16 MiB together.
- **Test:** `test_metadata_that_skims_inherit_is_limited`
