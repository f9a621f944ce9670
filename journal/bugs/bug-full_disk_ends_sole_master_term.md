# A disk that stayed full ended a sole master's term

- **Found by:** an independent model that tested the core.
- **Symptom:** Saved results could be neither read nor deleted.
- **Cause:** The ballast's space went to the program that was filling the disk, so the next commit failed, and so did
  each new term's.
- **Fix:** 16 MiB are allocated beyond the end of SQLite's log, which SQLite reuses and no other program can take. A
  copy-on-write file system still needs free space, and so does a master that starts on a full disk.
- **Test:** `test_sqlite_holds_space_for_commits_that_no_other_program_can_take`
