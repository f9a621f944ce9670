# `skipbadfiles` dropped an intact skim

- **Found by:** an independent model that tested the clients and connectors.
- **Symptom:** One missing file in a fileset also removed each data set that named a skim.
- **Cause:** `check_files` searched only the storage roots.
- **Fix:** It looks for a skim first, as `submit` does. A skim in one list with other files or skims was skipped too; that
  list is now refused.
- **Test:** `test_skim_is_a_readable_file_list`
