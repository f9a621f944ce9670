# A submission with large code raised UnknownOutcomeError

**Found by** an independent model that tested the fixes of the masters' stores.

**Symptom.** A busy user's submission failed without any fault, if its code was too large for the first message. This
was a regression of the fix of evicted_request_runs_again.

**Cause.** The second message, with the missing artifacts, counted as a repetition, so the client did not renew its old
sequence number.

**Fix.** A request whose only copy was answered with `MissingArtifacts` counts as unsent.

**Test.** `test_request_that_lacked_artifacts_still_counts_as_unsent` in `tests/unit/test_leader_connection.py`.
