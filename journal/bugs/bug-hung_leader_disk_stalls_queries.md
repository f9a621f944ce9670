# A leader with a hung disk kept its term

- **Found by:** an independent model that tested the core.
- **Symptom:** Queries with large results stalled, although both other masters were healthy.
- **Cause:** Buffers spill to the state disk without a timeout, and the lease does not depend on that disk.
- **Fix:** `DiskWatchdog` writes a temporary file every second. A leader of three masters resigns once that has blocked
  for 8 s.
- **Test:** `test_watchdog_reports_a_disk_while_a_write_blocks`, `test_node_with_a_hung_disk_gives_up_its_work`
