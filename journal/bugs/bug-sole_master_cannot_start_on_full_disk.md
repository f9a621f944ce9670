# A sole master could not start on a full disk

- **Found by:** an independent model that tested the operator's tools, as a lead.
- **Symptom:** After a clean stop, with the disk then filled by another program, SQLite failed with an I/O error at every
  start.
- **Cause:** A clean stop deletes SQLite's log, and the ballast was freed only once the store was open.
- **Fix:** The master checks the ballast first. On a full tmpfs it then started and served its result.
- **Test:** `test_master_frees_its_ballast_before_it_opens_its_store` in `tests/unit/test_disk_reserve.py`.
