# A straggler was not duplicated on a busy cluster

- **Found by:** an independent model that tested the core.
- **Symptom:** The last chunks waited for stalled storage, although another site had their files.
- **Cause:** Only a child without contention got duplicates.
- **Fix:** After chunks have been overdue for 3 s, a busy child gets them too, once it has no other chunks of that job.
- **Test:** `test_overdue_chunk_is_eventually_duplicated_at_a_busy_site`
