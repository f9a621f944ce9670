# `chmod` made an unhashed file unreadable

- **Found by:** an independent model that tested the clients.
- **Symptom:** A `chmod` without effect, or one followed by `verify_dataset`, had an intact file refused as changed.
- **Cause:** Without a hash, only changed attributes could explain a new change time. A verification also discarded the
  file's first stamp.
- **Fix:** Registered files are hashed by default, so any change of the stamp is settled by their content, and a
  verification keeps the first stamp. With `wait_for_hashes=False`, a `chmod` without effect is still refused until the
  file is hashed: it cannot be told from an edit that restores the modification time.
- **Test:** `test_registration_and_refresh_hash_every_file_by_default` and
  `test_verification_after_chmod_accepts_an_unhashed_file`
