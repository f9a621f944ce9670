# No worker could be drained while another site took no copy

- **Found by:** an independent model that tested the fixes of derived data.
- **Symptom:** The drain failed although three local nodes were free, and a skim took 25 s in place of 0.5 s.
- **Cause:** A draining holder stayed a replica until all three targets had the file. The writer tried three remote
  nodes, and the publication two rounds.
- **Fix:** Two verified copies release it once the third has failed. A writer avoids a failed node for 30 s to 5
  minutes, and a publication [a failed site](bug-cut_link_leaves_complete_skim_at_one_site.md). Audits go on trying, less and less often.
- **Cost:** While the link is cut, each skim still waits for timeouts of 5 s.
- **Test:** `tests/unit/test_derived_repair.py`.
