# A profile with only flow entries had "No entries"

- **Found by:** an independent model that tested the fixes of values and pages.
- **Symptom:** The caption also omitted the overflow.
- **Cause:** The flow of means was left at 0, since they cannot be added.
- **Fix:** It is their number of entries.
- **Test:** `test_flow_of_a_profile_counts_entries`.
