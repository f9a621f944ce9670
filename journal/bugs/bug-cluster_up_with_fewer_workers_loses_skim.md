# A local cluster with fewer workers could not read its skims

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** After `cluster up` with four workers and then with two, queries of a skim were incomplete.
- **Cause:** Both copies of a file could be in the stores of workers that the second run did not start.
- **Fix:** Earlier workers of the same sites start too, with one slot each, until each file has a holder. A drained one
  starts only if it still has files that were deleted meanwhile.
- **Rejected:** Refusing to start, since the files may be those of a data set that was deleted while their worker was off.
- **Limit:** A site that is omitted stays off, as in an outage.
- **Test:** `tests/cluster/test_earlier_workers.py`.
