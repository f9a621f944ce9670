# Shipped files on a slow link failed a query

- **Found by:** an independent model that tested the core.
- **Symptom:** The query failed with "no worker can start the analysis" while its files were still arriving.
- **Cause:** A worker's request timed out after 5 s, while its sub-master was still fetching.
- **Fix:** The sub-master answers `ArtifactsPending` in time, and the worker asks again.
- **Test:** `test_worker_gets_artifacts_that_reach_its_submaster_slowly`

**A second cause.** An independent model found that the [timeout of an executor's start](bug-stalled_template_ignores_chunk_timeout.md)
included the transfer, so a short `chunk_timeout` failed such a query again. The timeout now begins once the code is stored.
`test_transfer_of_the_code_does_not_count_towards_the_start_timeout` shows it.
