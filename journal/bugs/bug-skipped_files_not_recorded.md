# Only the submitting process knew of skipped files

- **Found by:** an independent model that tested the clients.
- **Symptom:** A later client saw a complete query without any omission. An intact file was also skipped because a
  replica at another site was truncated.
- **Cause:** `Runner` removed the files before the submission, and a file counted as readable only if all its replicas
  were.
- **Fix:** `QueryInfo.skipped_files` stores the messages; `get_query`, the status line and the command line show them.
  The status stays `complete`, since the event counts of those files are unknown. A query on a path needs only the
  replica that the path names.
- **Test:** `tests/cluster/test_runner_inputs.py`
