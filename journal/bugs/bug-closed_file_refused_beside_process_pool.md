# A closed file was refused beside a process pool

- **Found by:** an independent model that tested the latest fixes of derived data.
- **Symptom:** A pool that was forked inside `with open(...)` made the query fail, although the file was complete.
- **Cause:** The [check of subprocesses](bug-log_file_of_split_chunk_silently_lost.md) counted inherited descriptors.
- **Fix:** It skips forks that execute no other program. A call must itself join a fork that writes a file.
- **Test:** `test_closed_file_that_an_idle_fork_has_inherited_is_accepted`.
