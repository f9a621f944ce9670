# The stored path of a file list could be unusable

- **Found by:** an independent model that tested the fixes of inputs and isolation.
- **Symptom:** A refresh did not find `../files.txt` after the working directory was deleted. A directory whose name is
  not UTF-8 failed the registration, which was a regression.
- **Cause:** The path kept its `..`, and was stored as a string.
- **Fix:** It is stored as bytes, with `..` resolved. Other links are kept, so a link that is redirected counts as an edit.
- **Test:** `test_list_is_found_after_the_working_directory_is_deleted`
