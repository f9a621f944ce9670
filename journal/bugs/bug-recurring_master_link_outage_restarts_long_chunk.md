# Recurring outages of a sub-master's link restarted a long chunk

- **Found by:** an independent model that tested the fix of `submaster_cut_from_master_makes_data_missing`.
- **Symptom:** With outages of 22 s in every 32 s, a chunk of 40 s never finished.
- **Cause:** The worker left after 17 s, and the next sub-master, which lacked the job, had it discard the chunk.
- **Fix:** A worker that holds chunks or outputs stays until 15 s before their `unavailable_timeout`, and for at most 45 s.
- **Cost:** An outage of over 45 s still discards them. A query with a timeout under 45 s that starts meanwhile can end `incomplete`.
- **Test:** `test_worker_keeps_its_chunks_until_its_data_could_be_missing`
