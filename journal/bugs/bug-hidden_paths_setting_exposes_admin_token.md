# Setting hidden_paths exposed the administrator's token

**Found by** an independent model that tested the system under stress.

**Symptom.** With `hidden_paths` in a `LocalCluster`'s `node_settings`, an analysis read the master's configuration and
other users' results.

**Cause.** The setting replaced the list in which the planner had put the cluster's own directories.

**Fix.** The setting adds to that list. A repeated `cluster init` also restores the built-in entries of an edited
node.toml.

**Test.** `tests/cluster/test_hidden_paths.py`.
