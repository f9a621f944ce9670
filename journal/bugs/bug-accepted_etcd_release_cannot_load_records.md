# etcd 3.4.16 could not return the records

- **Found by:** an independent model that reviewed the design.
- **Symptom:** With 900 data sets, no master could lead again.
- **Cause:** That release's JSON gateway refuses responses above 4 MiB, and masters ignored the patch version.
- **Fix:** Masters refuse etcd below 3.4.22 and 3.5.6, the minimums in etcd's `CHANGELOG/README.md`. That also excludes
  the inconsistency after a crash in 3.5.0 to 3.5.2.
- **Stale reads after a pause** (etcd's issue 20418) were fixed only in 2026, so Debian's 3.4.23 has them and stays accepted.
  A stale read at an election, a load or a retry fails a comparison, which costs a term at most. Only the confirmation of
  a term trusted one. It now also waits until the lease is current, and a renewal is a write
  (`test_stale_read_does_not_confirm_a_leader_whose_lease_has_expired`). A stale read would have to coincide with a wrong
  clock rate.
- **Test:** `test_etcd_releases_that_lose_or_withhold_data_are_refused`
