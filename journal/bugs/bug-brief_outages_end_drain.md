# Two brief outages of another site ended a drain

- **Found by:** the long fault test with seed 5, whose driver it ended.
- **Symptom:** A worker's drain failed with "has not listed its files", while another site's sub-master restarted twice in 6 s.
- **Cause:** Three failed audits in a row ended a drain, and they can take as little as 4 s.
- **Fix:** The error must also last for 60 s, the time for which an absent node is expected back. Audits go on meanwhile.
- **Cost:** A drain that cannot succeed is refused 60 s later. Full disks are exempt [while no node is away](bug-drain_fails_while_node_with_space_restarts.md).
- **Test:** `test_drain_fails_only_after_an_error_that_outlasts_a_restart`
