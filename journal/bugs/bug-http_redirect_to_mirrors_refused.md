# Mirrors with their own ETags were refused

- **Found by:** an independent model that tested public reports.
- **Symptom:** A registration failed with "changed while it was being read".
- **Cause:** Each range could reach another mirror. Different stamps were allowed only without an ETag, and then the
  mirrors' bytes were mixed unchecked.
- **Fix:** A handle accepts bytes only with its own stamp, and repeats a request that another mirror answers. Opening
  prefers the mirror whose stamp is stored. Pinning the redirection's target would not cover load balancers, or signed
  URLs that expire.
- **Cost:** With N such mirrors, N requests per range; the others end after their headers.
- **Test:** `tests/unit/events/test_content_identity.py`
