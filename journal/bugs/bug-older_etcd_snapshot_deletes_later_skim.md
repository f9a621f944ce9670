# A start from an older snapshot of an external etcd destroyed a later skim

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** A stopped skim was resumed between two snapshots. After the older one had been restored, the newer one listed files that were gone.
- **Cause:** A restore was [noticed by an unknown term](bug-backup_of_running_query_deletes_later_skim.md), but both snapshots were of the sites' last term.
- **Fix:** When a job with derived files ends, the leader advances its term's job count, saves it, and adds it to the
  token that the sites store. Metadata with a lower count was restored, and keeps the files of all earlier jobs.
- **Cost:** Each node rewrites `cluster-id.json` after such a job, at most once a second.
- **Limit:** The sites learn of it after about a second. Saved chunks of a job that had not ended may be deleted, and are then recomputed.
- **Test:** `tests/cluster/test_snapshot_within_term.py`, and `tests/unit/test_history.py`.
