# The search for a worker that can start a job duplicated a healthy chunk

- **Found by:** an independent model that tested the second fix of `skim_fails_although_untried_workers_have_room`.
- **Symptom:** After two workers had failed at once, a chunk that ran for 75 s on a third ran again, despite `speculation=False`.
- **Cause:** The duplicates began 60 s after the first failure, whatever had happened since, and ignored the option.
- **Fix:** They need failures that span 60 s, and `speculation`.
- **Test:** `test_running_chunk_gets_no_duplicate_after_brief_failures_or_without_speculation`
