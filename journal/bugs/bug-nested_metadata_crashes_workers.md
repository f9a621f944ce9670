# Deeply nested metadata ended workers

- **Found by:** an independent model that tested the system under stress.
- **Symptom:** Metadata with about 975 levels ended workers, or left a job that nobody could cancel.
- **Cause:** Nothing limited the depth, and each daemon encodes from a deeper stack than the last.
- **Fix:** Submissions and registrations with more than 200 levels are refused. A stored query with more fails when it
  would start.
- **Test:** `test_nesting_of_metadata_is_limited`
