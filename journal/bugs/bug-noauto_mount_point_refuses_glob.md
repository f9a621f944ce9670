# A `noauto` entry of /etc/fstab failed recursive globs

- **Found by:** an independent model that tested the fixes of inputs and isolation. It was a regression.
- **Symptom:** The mount point of a removable disk inside a root failed `**/*.root`.
- **Cause:** The check for unmounted disks ignored the options.
- **Fix:** It applies only to what the machine mounts when it boots: entries without `noauto`, and enabled mount units.
- **Test:** `test_entries_that_apply_to_a_directory`
