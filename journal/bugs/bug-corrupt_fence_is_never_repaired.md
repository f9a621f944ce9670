# A member with a corrupt fence was never repaired

**Found by** an independent model that tested the fixes of the masters' stores.

**Symptom.** The member stayed diverged, so one more crash stopped the cluster.

**Cause.** It had rejected transactions, so its revision lagged. The comparison used that revision, which the peers had
compacted, and so always failed.

**Fix.** The peers are read at their own revision, and the member at its own if that is lower.

**Test.** `tests/unit/test_member_comparison.py`.
