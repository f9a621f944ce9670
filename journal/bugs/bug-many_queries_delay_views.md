# Many queries spaced every query's views

- **Found by:** an independent model that tested the core.
- **Symptom:** Beside 300 waiting queries, views were 10 s apart.
- **Cause:** The spacing of commits lacked its documented maximum.
- **Fix:** It is at most 3.3 s.
- **Cost:** With over 100 advancing queries, the leader commits more than 30 times per second.
- **Test:** `test_views_are_at_most_five_seconds_apart_however_many_jobs_there_are`
