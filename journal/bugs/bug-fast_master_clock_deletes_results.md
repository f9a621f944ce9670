# A fast wall clock deleted every result

**Found by** an independent model that tested the design by reading it.

**Symptom.** With `retention_seconds=3600`, a leader whose clock was two hours ahead deleted results that were a minute
old.

**Cause.** Expiry compared the leader's wall clock with a time from another master's clock.

**Fix.** The leaders add up their terms on their monotonic clocks, and store the lowest reading of their wall clocks
for each interval. The cutoff never exceeds a reading from the last `retention_seconds` of that time. A majority of the
masters' clocks was rejected: it protects no sole master, and no result that a slow clock has stamped.

Cost: one commit a minute. Results outlast their retention by the time without a leader.

**Test.** `tests/unit/test_retention_clock.py`.

The simulator expired its queries by a jump of all wall clocks, which is now the fault that must delete nothing. It checks
that, and then advances the retention clock by the same two periods, within the same limit. An independent model found a
first replacement weaker, since it kept advancing the clock until the queries had expired.
