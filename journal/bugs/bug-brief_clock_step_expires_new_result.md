# A result that ended during a brief step of the clock expired at once

- **Found by:** an independent model that tested the fixes of the masters' stores.
- **Symptom:** The leader's clock was two hours behind for a second. The next pass deleted the result of that second.
- **Cause:** The retention clock recorded its periodic readings, but not the times that commits took between them.
- **Fix:** With `retention_seconds`, no commit is stamped with less than the last stored reading, and each interval
  includes the reading that precedes it. Recording the commits' own times would not survive a crash before the next pass.
- **Test:** `test_no_query_expires_early_whatever_the_wall_clocks_show` in `tests/unit/test_retention_clock.py`.
