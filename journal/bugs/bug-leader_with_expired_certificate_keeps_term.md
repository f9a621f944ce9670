# A leader that reached only an external etcd kept its term

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** A master with an expired certificate won an election, and nobody was served although two healthy masters ran.
- **Cause:** A leader resigned only if another master reported a site, and this one reached no master.
- **Fix:** A leader resigns once no other master's blob store has answered for 10 s, since it can save nothing.
- **Cost:** If both others are really down, it leads again 6 s later, and stored results are unreadable meanwhile. So the
  timeout doubles each time, up to 160 s. A master's own etcd has no quorum in that case anyway.
- **Test:** `test_leader_resigns_with_a_growing_timeout_while_no_other_master_answers`
