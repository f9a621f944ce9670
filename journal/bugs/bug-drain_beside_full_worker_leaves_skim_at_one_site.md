# A drain left all copies of a skim at one site

- **Found by:** an independent model that tested the core under load.
- **Symptom:** The only remote holder was drained beside a full worker. The loss of the other site then lost the skim.
- **Cause:** The fix of [drains during a partition](bug-drain_fails_while_sites_cannot_reach_each_other.md) released a
  holder after one failed copy.
- **Fix:** That no longer applies if the remaining copies would be at one site, while another still takes copies. The
  audits try further nodes, and the drain fails with the cause if three in a row fail.
- **Also:** Once every node of a site had failed, the audits retried only one of them. They now take turns.
- **Cost:** To retire a site whose other nodes are full, drain those too.
- **Test:** `test_drain_does_not_release_the_last_copy_at_a_second_site` in `tests/unit/test_derived_repair.py`.
