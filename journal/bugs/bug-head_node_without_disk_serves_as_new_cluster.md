# A master without its disk served, if a worker shared that disk

- **Found by:** an independent model that tested the fixes of cluster identity and upgrades.
- **Symptom:** Queries completed, and were unknown once the disk was mounted, although two other workers ran throughout.
- **Cause:** An empty sub-master named foreign workers only once it had an ID itself. Its first report had the empty
  worker alone, so a waiting request was stored. With that record and one worker, the leader went on serving.
- **Fix:** A sub-master names every worker that it ignores, from its first report on, and the leader compares the IDs. A
  leader with records also refuses clients unless it has more workers than there are foreign nodes.
- **Rejected:** Refusing whenever any node is foreign. One worker that was down during an intended new start would
  later stop the whole cluster.
- **Test:** `tests/unit/test_site_identity.py`.
