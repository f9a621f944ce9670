# A restore went unnoticed if the sub-master was as old as the master

- **Found by:** a model that audited each deletion of derived files.
- **Symptom:** The master started from a backup in which a skim was being written, and its only sub-master had lost its
  state. With the newest backup, that skim then had 600,000 of 1,800,000 rows.
- **Cause:** Only sub-masters stored the [token that reveals a restore](bug-backup_of_running_query_deletes_later_skim.md).
- **Fix:** Workers store it too. Their sub-master forwards each unknown one, no later than the worker's stores. It gives
  them a new token only after the leader has saved the outcome.
- **Cost:** A worker that was down during a restore makes the leader discard the earlier terms once more. That only keeps
  the files of lost attempts.
- **Test:** `tests/unit/test_site_identity.py`.
