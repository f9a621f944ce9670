# etcd 3.4.16 could not return the records

- **Found by:** an independent model that reviewed the design.
- **Symptom:** With 900 data sets, no master could lead again.
- **Cause:** That release's JSON gateway refuses responses above 4 MiB, and masters ignored the patch version.
- **Fix:** Masters refuse etcd below 3.4.22 and 3.5.6, the minimums in etcd's `CHANGELOG/README.md`. That also excludes
  the inconsistency after a crash in 3.5.0 to 3.5.2. Stale reads after a pause (etcd's issue 20418) are not excluded:
  the release that Debian packages and the tests use is 3.4.23, and no fixed 3.4 release was identified.
- **Test:** `test_etcd_releases_that_lose_or_withhold_data_are_refused`
