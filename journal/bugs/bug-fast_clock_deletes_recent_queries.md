# A fast clock made a deletion by age delete new results

**Found by** an independent model that tested the fixes of the masters' stores.

**Symptom.** `delete_queries(older_than=1 h)` deleted a result that was seconds old, at a leader whose clock was two
hours ahead.

**Cause.** Only automatic expiry had been fixed; this call still used the leader's wall clock alone.

**Fix.** The request has the cutoff on the client's clock too, and the earlier one applies. A result that a slow clock
has stamped still looks older than it is, also in the listing that the user sees.

**Test.** `tests/cluster/test_deletion_by_age.py`.
