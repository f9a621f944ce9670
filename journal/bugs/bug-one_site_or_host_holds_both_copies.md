# Both copies of a derived file were at one site

- **Found by:** an independent model that tested derived data.
- **Symptom:** That site's outage made a skim unreadable, and the loss of one host destroyed it.
- **Cause:** The writer chose only among the nodes of its site, and audits kept any two replicas.
- **Fix:** With several sites, the writer also copies each file to a node at another site, in parallel. If that fails,
  the audit adds the copy once a site is reachable. Audits also separate copies that share a host. A worker that uses
  another site's sub-master counts for its own site. Two copies at two sites would be cheaper, but would not survive two
  disks.
- **Cost:** With several sites, 50% more disk, and each file crosses the WAN once. Existing skims are copied after the
  upgrade. See derived-copies.md.
- **Test:** `tests/cluster/test_derived_durability.py`, `tests/unit/test_derived_repair.py`, and the simulator, whose
  final check now expects three copies at two sites.
