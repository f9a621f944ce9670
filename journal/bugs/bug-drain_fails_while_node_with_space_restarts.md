# A drain failed on full disks while the only node with space restarted

- **Found by:** an independent model that read the fixes of drains. It then showed on real processes, with one full worker.
- **Symptom:** The drain failed after 13 s, although the lost worker was back after 25 s.
- **Cause:** A lack of space was exempt from the [wait for outages](bug-brief_outages_end_drain.md), even while a node was away.
- **Fix:** The exemption holds only while no other node is lost or drained. Earlier failures are forgotten when the last returns.
- **Cost:** Beside a worker that stays lost, full disks are reported 60 s later.
- **Test:** `test_full_disks_fail_no_drain_before_a_restarting_node_was_tried`
