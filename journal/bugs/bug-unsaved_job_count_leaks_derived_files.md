# The files of a job that began in a term's last second could stay for good

- **Found by:** the simulator's seed 2,000,000, after another fix had changed its order of events.
- **Symptom:** A node that was away until its query had expired kept that query's files.
- **Cause:** The leader had crashed before the periodic save of its job count. The query's record stands in for that
  count, but was gone by then, so the files looked like those from after a backup.
- **Fix:** The transaction that saves a submission also saves the count.
- **Limit:** A job that starts later, as on a resume, still relies on the periodic save. Such files are kept and logged, never lost.
- **Test:** `tests/simulation/test_job_counts.py`.
