# A backup in which a skim was being written destroyed that skim

- **Found by:** an independent model that tested the fixes of derived data.
- **Symptom:** After a start from that backup, the newest one listed files that were gone.
- **Cause:** The job was in the backup's history, but had gone on after it. The restored master ran its chunks again,
  and deleted the first files as those of lost attempts.
- **Fix:** Sub-masters store the token of the last term. A leader whose metadata lacks it discards all earlier terms, so
  their jobs' files are deleted only after it has seen a reference to each.
- **Cost:** After a restore, the files of earlier jobs' lost attempts stay on disk. A copy taken during a term
  needs [a further fix](bug-older_etcd_snapshot_deletes_later_skim.md).
- **Test:** `tests/unit/test_history.py`.
