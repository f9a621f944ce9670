# A drain whose polls were over 2 s apart never failed

- **Found by:** an independent model that read the fixes of drains. It then showed on real processes, with a poll every 3 s.
- **Symptom:** A drain that could not succeed went on without end.
- **Cause:** Such a poll counted as a new drain, which resets the failures and the deadline. A slow link or sub-master is enough.
- **Fix:** The interval is 30 s, as for a master's drain. A drain that has failed still starts anew at once.
- **Cost:** A drain that is interrupted and repeated within 30 s keeps its deadline.
- **Test:** `test_drain_with_slow_polls_fails_at_its_deadline`
