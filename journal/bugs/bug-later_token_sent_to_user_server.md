# A token that appeared later was sent to a user's server

- **Found by:** an independent model that tested the fixes of inputs.
- **Symptom:** A reader of URLs that had started before `/tmp/bt_uUID` existed presented that token.
- **Cause:** Its rules hid only the paths that existed at its start.
- **Fix:** Readers and scanners of URLs share one `Confinement`, which also denies the credentials that an agent may
  create.
- **Test:** `test_credential_that_appears_later_is_hidden_from_readers`
