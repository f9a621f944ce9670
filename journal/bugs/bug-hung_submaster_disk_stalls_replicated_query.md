# A sub-master with a hung disk recomputed its chunks forever

- **Found by:** an independent model that tested the core.
- **Symptom:** The site that had all replicas never took over.
- **Cause:** Deliveries timed out while they spilled, so the site never reported stalled outputs.
- **Fix:** While its `DiskWatchdog` blocks, the sub-master sends nothing, and so counts as down.
- **Test:** `test_watchdog_reports_a_disk_while_a_write_blocks`, `test_node_with_a_hung_disk_gives_up_its_work`
