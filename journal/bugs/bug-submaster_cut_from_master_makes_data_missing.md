# A site's data was called missing while only its sub-master could not reach the master

- **Found by:** an independent model that tested the core under load.
- **Symptom:** The query ended `incomplete`, although the workers with the data reached another site. With that sub-master killed, it completed.
- **Cause:** A sub-master without a leader still answers its workers, and they left only a silent one.
- **Fix:** After 6 s of directives without a lease, a worker probes the other sub-masters in turn. It attaches to one that has replied for 8 s,
  which only a sub-master with a lease and the worker's cluster ID does. A worker that [holds chunks](bug-recurring_master_link_outage_restarts_long_chunk.md) waits longer. It returns as it does after a sub-master's crash.
- **Rejected:** Treating a directive without a lease as silence. Every failover and every partition of a site would then detach the workers,
  and lose their unsaved outputs.
- **Cost:** In an outage of over 8 s, each worker opens connections to other sub-masters. `Probe` and `ProbeReply` gain optional fields.
- **Test:** `tests/simulation/test_submaster_search.py`
