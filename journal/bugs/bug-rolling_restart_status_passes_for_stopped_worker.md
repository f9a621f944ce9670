# A scripted rolling restart was refused at its second worker

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** The next drain failed with "fewer than 2 other nodes", although the documented check of the status had passed.
- **Cause:** A stopped node stays attached for 3 s, and a drain did not wait for nodes that were restarting.
- **Fix:** While another node is lost or drained for a restart, a lack of nodes fails a drain only after 60 s.
- **Cost:** That refusal comes 60 s later if the other node stays away.
- **Test:** `test_lack_of_nodes_fails_a_drain_at_once_unless_another_node_is_restarting`
