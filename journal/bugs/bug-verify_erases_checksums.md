# `verify_dataset` erased the checksums that it had checked

- **Found by:** an independent model that tested the clients.
- **Symptom:** After it reported a media error, queries by name and a refresh accepted the corrupt content.
- **Cause:** A verification scanned as if nothing were stored, and stored its result.
- **Fix:** It compares the new hashes with the stored ones and stores nothing if they differ. No other scan replaces the
  hash of a file with an unchanged strong stamp either, as rebuilding an outdated index did.
- **Test:** `tests/unit/events/test_content_identity.py`
