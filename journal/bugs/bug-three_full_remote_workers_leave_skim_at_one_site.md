# Three full workers at the other site left a skim at one site

- **Found by:** an independent model that tested the fixes of derived data.
- **Symptom:** A skim of one file completed without a remote copy, although the other site's sub-master had space.
- **Cause:** The fix of full_remote_worker_leaves_skim_at_one_site gave up on a site after three failed repairs.
- **Fix:** That limit is gone. A publication tries each node once.
- **Cost:** If every remote node is full, a publication takes up to one audit for each of them.
- **Test:** `test_publication_finds_the_only_remote_node_with_space` in `tests/unit/test_publication.py`.
