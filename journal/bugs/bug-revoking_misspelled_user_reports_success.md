# Revoking a misspelled user reported success

**Found by** an independent model that tested the operator's tools.

**Symptom.** `token revoke Alice` succeeded while `alice` kept access. So did `token revoke admin`.

**Cause.** An empty list of tokens was committed like any other.

**Fix.** A revocation that matches no token raises an error.

**Test.** `tests/unit/test_token_revocation.py`.
