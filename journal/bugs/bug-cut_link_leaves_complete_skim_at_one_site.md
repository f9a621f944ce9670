# With one link cut, a skim completed with files at only one site

- **Found by:** an independent model that tested the core under load and faults.
- **Symptom:** The writers' site could not reach one other site. A third of the files had no copy at the reachable third
  site when the skim completed, and the loss of the writers' site destroyed them.
- **Cause:** The fix of drain_fails_while_sites_cannot_reach_each_other gave up on all sites after a failure at one, both
  on the worker and in the publication.
- **Fix:** A worker backs off from each node separately, and tries the next. Audits prefer the site with the fewest failed
  repairs, and a publication stops waiting for a third copy only at a site that has failed.
- **Cost:** If a firewall separates all sites, a worker waits for up to three timeouts of 5 s instead of one, once per
  30 s to 5 minutes, and a publication for up to one per site.
- **Test:** `tests/unit/test_replicator.py`, and `tests/unit/test_publication.py`.
