# `URL#n` meant another file after a second registration

- **Found by:** an independent model that tested the fixes of inputs and isolation.
- **Symptom:** After a tenth URL was added, kept event ranges of files 8 and 9 selected files 7 and 8.
- **Cause:** The [first fix](bug-numbered_urls_identify_other_files.md) refused such ranges only for unregistered files,
  but every registration numbered its URLs anew.
- **Fix:** The name follows from the content, and that refusal is gone.
- **Test:** `test_name_of_a_url_does_not_depend_on_the_other_urls`
