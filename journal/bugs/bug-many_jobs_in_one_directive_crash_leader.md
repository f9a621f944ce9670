# Jobs with much metadata overflowed one directive

- **Found by:** an independent model that tested the system under stress.
- **Symptom:** 50 queries with 3.75 MB of metadata each ended the leader when their sub-master restarted.
- **Cause:** Every grant carried its whole job, and one directive took the grants of all jobs.
- **Fix:** A job is sent only to a child whose report lacks its backlog, and counts against that child's byte budget.
  The texts in a report are bounded too.
- **Test:** `test_jobs_with_much_metadata_are_granted_in_several_directives`,
  `test_job_is_sent_again_only_to_a_site_that_does_not_know_it`,
  `test_texts_of_unacknowledged_events_are_bounded_and_no_failure_is_lost`
