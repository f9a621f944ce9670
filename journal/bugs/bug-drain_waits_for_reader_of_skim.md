# `drain` waited for every query that read the node's skims

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** It blocked for the rest of that query. Without another worker, the query ended incomplete.
- **Cause:** A running query kept its manifest, whose replicas were therefore needed.
- **Fix:** See bug-running_query_ignores_repaired_copy.md.
- **Test:** `tests/cluster/test_derived_durability.py`.
