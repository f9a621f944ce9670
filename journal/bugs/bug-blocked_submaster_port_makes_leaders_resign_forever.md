# Leaders resigned in turn while no master could send to the only site

- **Found by:** an independent model that tested the core.
- **Symptom:** Queries never ended, since each term restarted `unavailable_timeout`.
- **Cause:** The resignation of an isolated leader, added in this round, was rate-limited only while some site was
  attached.
- **Fix:** It is also limited while the leader receives any site's reports, which shows that its own port is open.
  [A later fix](bug-reelected_leader_calls_reachable_site_missing.md) replaced the rate limit by a count.
- **Test:** `test_query_ends_as_incomplete_if_no_master_can_send_to_any_site`
