# A corrupt code blob failed every new query

- **Found by:** an independent model that reviewed the design.
- **Symptom:** Each query with the same module failed with "no worker can start the analysis".
- **Cause:** A digest counted as stored if any record named it, so no client was asked for its bytes.
- **Fix:** A submission reuses a blob only if it has been read or written in this term. A blob that cannot be read is
  forgotten, and the client sends the artifact again.
- **Cost:** After a failover, the first submission that names a stored artifact reads it once.
- **Test:** `test_new_query_replaces_a_corrupt_code_blob`
