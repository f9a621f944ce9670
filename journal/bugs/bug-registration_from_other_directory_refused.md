# A registration from another directory was refused as unmounted

- **Found by:** an independent model that tested the fixes of inputs.
- **Symptom:** The same relative glob in `v2/` could not replace a data set that was registered in `v1/`.
- **Cause:** The fix for repeated registrations ignored the working directory, also where only that had matched the
  files.
- **Fix:** Files that a pattern matched only under the earlier working directory are not expected again.
- **Test:** `test_relative_path_under_another_working_directory_replaces_a_dataset`
