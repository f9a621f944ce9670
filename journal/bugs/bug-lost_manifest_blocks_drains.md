# One lost manifest blocked every drain

- **Found by:** an independent model that tested the operator's tools, as a lead.
- **Symptom:** With one manifest unreadable, no node could be drained, and the other data sets of its query got no
  repairs.
- **Cause:** An audit needed all of its query's manifests, and a query without an audit counted as needing every node.
- **Fix:** An audit repairs the files of the readable manifests, and deletes nothing. An attached node that lists no file
  of the query can be drained. The drain of any other fails with the name of the blob, since it may have the only copies.
- **Test:** `test_lost_manifest_stops_no_other_repair_and_only_the_drains_of_its_nodes` in
  `tests/cluster/test_derived_durability.py`, and `tests/unit/test_derived_repair.py`.
