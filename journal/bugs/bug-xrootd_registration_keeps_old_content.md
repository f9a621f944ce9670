# A scan trusted an XRootD stamp that an edit had kept

- **Found by:** an independent model that tested the clients.
- **Symptom:** After an overwrite with the same size and modification time, a new registration gave the old content.
- **Cause:** Only a refresh distrusted a weak stamp.
- **Fix:** The index records the change times at which its content was seen, and every scan hashes the file again at a
  new one. The change time is not part of the stamp, since it differs between replicas behind a redirector. A refresh
  therefore no longer rereads, and adopts the corruption of, a file that was merely copied with its times. Over HTTP
  without a strong ETag, every registration reads the file again.
- **Test:** `tests/unit/events/test_content_identity.py`
