# One start from an older backup deleted all later skims

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** After the newest backup was restored too, the catalog listed skims without files.
- **Cause:** As in bug-unmounted_master_disk_deletes_skims.md, but with the same cluster ID.
- **Fix:** The later terms' tokens are not in the older metadata, so their files stay.
- **Test:** `tests/cluster/test_derived_durability.py`.
