# A rerun of one region failed after a skim of another had been deleted

- **Found by:** an independent model that tested the changes to skims, entry lists, friends and catalogs.
- **Symptom:** One query wrote two regions of two samples. After one `loose` skim was deleted, or written again from a
  glob, a rerun of `tight` for both samples failed, and advised deleting the other `loose` skim.
- **Cause:** The [new safeguard](bug-old_skim_with_short_name_of_sample_kept.md) compared only the numbers of omitted skims that remained.
- **Fix:** The input must also write fewer skims than the other one.
- **Cost:** A sample that had more skims than the others can lose one unnoticed, as before that safeguard.
- **Test:** `test_ordinary_rerun_has_no_stale_skim`
