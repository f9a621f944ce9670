# A stalled chunk was never duplicated at a site that had been slow

- **Found by:** an independent model that tested the core under load.
- **Symptom:** A query waited for `chunk_timeout`, although an idle, healthy site had a replica of the stalled chunk.
- **Cause:** Slow candidates got no duplicates. Two samples made a candidate slow, and an idle one gets no further sample.
- **Fix:** After 3 s, a slow candidate gets the overdue chunks that no healthy one can take, now or later. It gets no others,
  since the copies of a chunk are limited, and a slow copy would displace a fast one.
- **Test:** `test_slow_idle_site_duplicates_a_stalled_chunk_unless_a_healthy_one_will`
