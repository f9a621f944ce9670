# A corrupt spill file changed a complete result

**Found by** an independent model that tested the design by reading it.

**Symptom.** A bit that flipped in the leader's spill file became part of the result, which was then stored with valid
checksums.

**Cause.** Segments kept their checksums, but were decoded without a check. Lists, columns and key tables had none.

**Fix.** Spilled segments and fragments are verified at each use. A mismatch ends the process: a merge may be half
done, and the cluster already recovers exactly from a crash.

Cost: one hash of each spilled buffer per use.

**Test.** `tests/unit/outputs/test_spill_corruption.py`.
