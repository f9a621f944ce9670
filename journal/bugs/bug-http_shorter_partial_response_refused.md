# A shorter partial response was refused

- **Found by:** an independent model that tested public reports.
- **Symptom:** A server that limits responses to 1 MiB could not be read.
- **Cause:** Only the exact range was accepted.
- **Fix:** A response with the start of the range is accepted, and the remainder is requested.
- **Test:** `tests/unit/events/test_content_identity.py`
