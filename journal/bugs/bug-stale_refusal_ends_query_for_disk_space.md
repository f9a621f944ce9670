# A query ended for lack of space 6 s after the disks had been freed

- **Found by:** the simulator, in seed 66139 of a sweep.
- **Symptom:** With `unavailable_timeout=2`, an outage of 1.2 s ended a query `incomplete`.
- **Cause:** One master was destroyed. A write that another had refused waited 5 s for it, and failed after the timeout.
- **Fix:** Only an attempt that starts after the timeout can end the query, in commits and in publications.
- **Test:** `test_refusal_from_before_the_timeout_does_not_end_a_query`
