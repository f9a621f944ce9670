# A glob omitted a root below a declared, unmounted disk

- **Found by:** an independent model that tested the fixes of inputs and isolation.
- **Symptom:** The glob was complete if the empty root was below the mount point, a bind mount of it, or declared through
  a symbolic link.
- **Cause:** The declared path was compared only with the empty directory's own.
- **Fix:** An entry applies to every directory below its resolved mount point, unless that has files, and a declared bind
  mount is followed to its source.
- **Test:** `test_entries_that_apply_to_a_directory`
