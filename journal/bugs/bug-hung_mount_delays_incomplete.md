# Each chunk on a hung mount waited for its own timeout

- **Found by:** an independent model that tested the core.
- **Symptom:** The time to `incomplete` grew with the number of chunks.
- **Cause:** Directory roots had no outage state.
- **Fix:** After a failed or slow read, a thread looks up each directory of the file's path. While a lookup has blocked
  for 5 s, reads below that directory fail at once. Failing a whole root was rejected, since its other directories may
  be readable. A disk whose lookups are cached while its reads hang still costs each chunk its timeout.
- **Test:** `test_reads_below_a_hung_directory_fail_at_once_until_it_answers`
