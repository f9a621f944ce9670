# A query hung if one site could not log and the other could not start it

- **Found by:** an independent model that tested the core under load.
- **Symptom:** With a full sub-master at one site and a full worker at the other, the query never ended.
- **Cause:** One timeout needed a log error at every site, and the other a start-up error at every site.
- **Fix:** The first no longer needs a log error of the sites that have failed to start the job. The reason names both groups.
- **Test:** `test_query_ends_if_one_site_cannot_log_and_the_other_cannot_start_it`
