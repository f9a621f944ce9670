# A drained sub-master took files again under the next leader

- **Found by:** an independent model that tested the fixes of derived data.
- **Symptom:** Skims were copied back to a node that was about to be retired.
- **Cause:** Its drain was only in the leader's memory.
- **Fix:** It is stored with the incarnation, and deleted once another one attaches.
- **Test:** `tests/cluster/test_derived_durability.py`.
