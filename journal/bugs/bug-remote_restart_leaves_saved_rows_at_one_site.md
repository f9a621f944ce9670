# After a quick restart of the only remote node, saved rows were at one site

- **Found by:** an independent model that tested the core under load.
- **Symptom:** For 30 s or more, chunks were saved without their remote copy, and were lost if their site failed before the next audit.
- **Cause:** A worker avoids a remote node after a failed copy, until it leaves and rejoins the leader's list. It had restarted too fast for that.
- **Fix:** Avoidance exists to save timeouts. A node whose last failure took under 2 s is now only the last choice.
- **Cost:** While all listed remote nodes refuse connections, each file tries each of them once.
- **Limit:** After a timeout, the node is still avoided for 30 to 300 s, and the leader's next audit makes that copy.
- **Test:** `test_last_remote_node_is_tried_again_unless_its_failure_took_a_timeout`
