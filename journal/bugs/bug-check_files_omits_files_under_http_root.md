# `check_files` omitted the files under an HTTP mirror

- **Found by:** an independent model that tested the latest fixes of inputs.
- **Symptom:** Beside an HTTP site of a `LocalCluster`, it returned a glob's other matches without a problem or a warning.
- **Cause:** Only queries had stopped [accepting such a mirror](bug-glob_omits_files_under_http_root.md).
- **Fix:** Every scan but a registration refuses the glob.
- **Test:** `test_http_root_is_asked_for_its_registered_files`.
