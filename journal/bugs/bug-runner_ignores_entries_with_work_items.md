# `Runner` ignored `entries=` when it was given work items

- **Found by:** an independent model that tested the clients, connectors and pages.
- **Symptom:** All events of the work items were processed, not only the selected ones.
- **Cause:** The ranges of the work items replaced the option.
- **Fix:** Work items that cover their files whole leave the option in place. Others are refused with it, since a query
  has one selection. An option that is an iterator is now read once, as a second run would have found it empty.
- **Test:** `test_entries_apply_to_work_items_and_to_every_run`
