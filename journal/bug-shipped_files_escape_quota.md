# Shipped files escaped the quota once their first query was deleted

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** A user stored several times the quota.
- **Cause:** A code blob counted only for the query that had stored it.
- **Fix:** Each distinct code blob of a user's unarchived queries counts once.
- **Cost:** A blob that both an archived and an unarchived query use may count twice. One that only archived queries use
  does not count after the deletion of the query that stored it.
- **Test:** `tests/cluster/test_code_quota.py`.
