# A drain raised an internal error if its worker left the site

- **Found by:** the long fault test with seed 5, whose driver it ended.
- **Symptom:** `drain_node` raised "internal error (KeyError)".
- **Cause:** The worker left the site's capacity while the leader awaited its answer. Its absence passed for zero slots.
- **Fix:** That poll reports no end, and the next one looks the worker up again.
- **Test:** `test_drain_continues_if_its_worker_leaves_the_site_during_a_poll`
