# Printed output on a slow link made the leader lose a site

- **Found by:** an independent model that read the control protocol. It was reproduced with 16 slots that print 16 kB per
  chunk of 0.25 s, behind a link of 1 Mbit/s.
- **Symptom:** A query of 31 s had not ended after 90 s, and the leader had taken the site for lost.
- **Cause:** Reports carry up to 1 MiB of unacknowledged logs. That took 8 s, so the site's lease expired again and again.
- **Fix:** Once logs have delayed the lease's renewal, the limit falls to 32 KiB. It doubles every 10 s. The same query
  then took 53 s, and a second one 30 s.
- **Limit:** The first MiB can still detach the site once, which costs time only. A lower limit from the start would drop
  ordinary bursts of output on fast links.
- **Test:** `test_logs_are_dropped_sooner_for_a_while_once_they_have_delayed_the_lease`
