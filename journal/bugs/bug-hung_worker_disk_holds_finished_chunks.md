# A worker with a hung disk kept its claims

- **Found by:** an independent model that tested the core.
- **Symptom:** The query never ended, although other workers were idle.
- **Cause:** The worker's merges blocked on spilled buffers while its event loop kept reporting.
- **Fix:** While its `DiskWatchdog` blocks, the worker gives up its chunks, outputs and slots. It still serves its
  storage roots.
- **Test:** `test_watchdog_reports_a_disk_while_a_write_blocks`, `test_node_with_a_hung_disk_gives_up_its_work`,
  `test_worker_with_a_hung_disk_gives_up_its_slots_and_even_the_outputs_that_it_is_delivering`
