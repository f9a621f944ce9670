# Views were over 5 s apart after one fault

- **Found by:** an independent model whose checked histories had views 5 to 9.9 s apart, under up to three faults at once.
- **Measured** in the simulator, with one lasting fault at seven phases. The longest gap between commits that add events:

| Fault | Small result | 20 MB result |
| --- | --- | --- |
| None, or a worker is killed | 1.0 s | 3.4 s |
| A sub-master is killed, paused or cut off | 1.0 s | 5.6 s; now 3.5 s |
| The leader is killed or paused | 4.2 s | 6.9 s |

- **Cause:** A sample could be ordered from a site that had fallen silent, and the next one waited for its own interval.
- **Fix:** No sample is ordered from a site that has missed its heartbeat, and a pending one is replaced at once.
- **Not changed:** A failover adds the 3 s lease to the 3.4 s between samples of a large result. A shorter lease ends the
  terms of busy leaders, and samples every 1.4 s would need 14 MB/s per query between sites. P3's 10 s hold.
- **Test:** `test_views_of_a_large_result_are_at_most_five_seconds_apart_when_a_site_falls_silent`
