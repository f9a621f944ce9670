# A repeated request ran again after its outcome was evicted

**Found by** an independent model that tested operations.

**Symptom.** A deletion whose response was lost was repeated after 135 large registrations, and deleted the data set
that had been registered in between.

**Cause.** A request without a stored outcome was always executed, and outcomes were evicted by count and size.

**Fix.** A request carries a sequence number that the leader issued before its first copy, and the leader stores each
user's latest evicted number. If the request's outcome may be among the evicted, it raises `UnknownOutcomeError`. The
client handles that itself if it has sent only one copy. A minimum age for outcomes was rejected: `reconnect_timeout`
has no upper limit, and ages need a trusted clock.

Cost: one more round trip before a client's first change, and at most one a minute after that.

**Test.** `tests/unit/test_request_log.py`, `tests/unit/test_leader_connection.py`.
