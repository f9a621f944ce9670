# A corrupt copy of a derived file was never replaced

- **Found by:** an independent model that tested derived data.
- **Symptom:** One later disk loss destroyed the data set, and a drain of the intact holder never returned.
- **Cause:** Audits compared only names, and no read error reached them.
- **Fix:** Nodes hash copies against their records: before publication, before another copy is given up, after a
  restart, after a failed read, and daily. A corrupt copy is no holder, and stays until a verified one replaces it.
- **Cost:** Every copy is read once before publication, after each restart of its node, and once a day.
- **Test:** `tests/unit/test_derived_repair.py`, `tests/cluster/test_derived_durability.py`.
