# `run_local` could lose a skim while it replaced it

- **Found by:** a model that audited the rule for replacing data sets.
- **Symptom:** Ctrl-C between the deletion of the old files and the move of the new ones left neither version. Of two
  processes, each could pass the check of its sources before the other had written.
- **Cause:** The interruption also removed the staging directory, and nothing excluded another process.
- **Fix:** An interrupted replacement is completed. The check and the replacement hold a lock in `derived_directory`.
- **Limit:** SIGKILL during those renames leaves the rest of the new files in the hidden staging directory.
- **Test:** `tests/unit/test_local_replacement.py`.
