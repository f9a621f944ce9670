# A running query ignored copies that were made after its start

- **Found by:** an independent model that tested derived data.
- **Symptom:** It ended incomplete, although the catalog named a reachable replica.
- **Cause:** Only ended queries got the new manifest, since a plan names the replicas.
- **Fix:** Once its manifest has no usable replica of some file, a running query gets the new one, and continues in a
  new job with the same coverage.
- **Cost:** Its unsaved chunks then run again.
- **Test:** `tests/cluster/test_derived_durability.py`.
