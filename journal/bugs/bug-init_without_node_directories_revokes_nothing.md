# init revoked nothing once the node directories had been moved away

**Found by** an independent model that tested the operator's tools.

**Symptom.** With only `secrets/` kept, as the manual allowed, a retired worker kept a valid certificate.

**Cause.** The earlier nodes were taken from `nodes/`.

**Fix.** They are taken from the authority's list of issued certificates too, and the record of the generated
configurations is under `secrets/`.

**Test.** `test_retired_worker_is_revoked_if_only_the_secrets_were_kept` in `tests/unit/test_repeated_init.py`.
