# A hung disk stalled its neighbor's skim for 30 s

- **Found by:** an independent model that tested the fix of `skim_beside_hung_worker_disk_makes_data_missing`.
- **Symptom:** Each copy to the hung worker took 30 s to fail, instead of 5 s.
- **Cause:** Its event loop no longer froze, and so kept the call alive until the operation's timeout.
- **Fix:** A second watchdog probes the derived store's own disk. A copy is refused, or ended, as soon as that reports a hang.
- **Test:** `test_copy_is_refused_once_the_disk_is_known_to_hang`
