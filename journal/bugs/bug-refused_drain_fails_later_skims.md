# After a refused drain of the sub-master, every skim failed

- **Found by:** an independent model that tested the fixes of derived data.
- **Symptom:** The only worker found no node for a second copy.
- **Cause:** The node stayed marked as draining, and a draining store refuses copies.
- **Fix:** A sub-master's failed drain is withdrawn. A store is closed only while two others take copies.
- **Test:** `tests/cluster/test_derived_durability.py`.
