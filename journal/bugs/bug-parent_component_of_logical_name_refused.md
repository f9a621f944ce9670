# `dy/../tt/*.root` was refused

- **Found by:** an independent model that tested the fixes of inputs. It worked at 188a457.
- **Symptom:** The pattern was refused unless it matched from the working directory.
- **Cause:** The fix for `link/..` stopped the leader from removing `..`, and left only absolute paths able to resolve it.
- **Fix:** Each storage root removes it. A `..` that leaves the root, or follows a wildcard or a local symbolic link, is
  refused. In a URL it is removed textually, as at 188a457.
- **Test:** `test_logical_name_may_have_parent_components`
