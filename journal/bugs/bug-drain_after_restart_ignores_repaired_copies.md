# After a failover, `drain` ignored a stopped skim's repaired copies

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** It moved nothing, and retiring the node lost the rows.
- **Cause:** The records name the first replicas, and a new leader awaited those instead of counting the actual holders.
- **Fix:** An audit's result names the actual holders first. A node is needed until its files have been listed and
  audited.
- **Test:** `tests/unit/test_derived_repair.py`.
