# Shipped files escaped the quota once their first query was deleted

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** A user stored several times the quota.
- **Cause:** A code blob counted only for the query that had stored it.
- **Fix:** Each distinct code blob of a user's queries counts once. An archive volume (version 4) names the blobs that its
  queries have borrowed; earlier volumes are rewritten. A byte count per volume was rejected: one model would count
  hundreds of times.
- **Cost:** A blob counts twice if the query that stored it is archived, and one outside that volume uses it.
- **Test:** `tests/cluster/test_code_quota.py`.
