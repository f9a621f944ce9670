# Any skim froze a worker whose state disk hung

- **Found by:** an independent model that tested the core under load.
- **Symptom:** The data on that worker's healthy disks was called missing, once another query had written a skim.
- **Cause:** The worker was asked to store a copy, and created the temporary file on its event loop. An abandoned one was also deleted there.
- **Fix:** Both happen in threads.
- **Test:** `tests/unit/test_upload_threads.py`
