# A moved state or derived directory was readable by analyses

**Found by** an independent model that tested the operator's tools.

**Symptom.** After a master's `state_directory` and a sub-master's `derived_directory` were edited, any user's analysis
on that host read other users' skims, results and code.

**Cause.** `cluster init` kept the edits, but hid only the directories that the topology gives.

**Fix.** It adds each edited state directory, derived directory and key file to the `hidden_paths` of the nodes on its
host, and of all nodes if the path has its node's name. `LocalCluster` does so for the directories in `node_settings`.

**Test.** `test_edited_private_paths_are_hidden_from_every_worker`
