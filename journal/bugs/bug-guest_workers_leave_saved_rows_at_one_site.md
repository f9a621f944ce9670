# While a sub-master was down, saved rows had both copies at one site

- **Found by:** an independent model that tested the core under load.
- **Symptom:** The workers of one of two sites used the other's sub-master, and were lost within a second of a view. Saved files went with them.
- **Cause:** A worker took every node of its current sub-master for one of its own site, and so found no node for the remote copy.
- **Fix:** The leader's answer alone says which nodes are remote. Its first one gets that copy, and the others are the last
  choice for the local one.
- **Cost:** The local copy starts after that answer, which is cached for 2 s. The remote copy always did.
- **Test:** `test_nodes_of_another_site_under_the_same_submaster_count_as_remote`
