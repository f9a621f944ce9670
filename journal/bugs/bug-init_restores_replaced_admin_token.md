# `cluster init` made a replaced admin token valid again

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** In a directory of 188a457, `init` silently put the leaked token of `secrets/` back into `node.toml`.
- **Cause:** Without `generated/`, a differing token counted as unedited, so that deleting `secrets/` replaces it.
- **Fix:** That applies only if this call has created the token. Otherwise either copy may be the leaked one, and `init`
  refuses until they are equal.
- **Test:** `test_unrecorded_edit_of_the_admin_token_is_refused`.
