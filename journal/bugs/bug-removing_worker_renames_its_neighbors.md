# Removing a worker renamed the others of its host

**Found by** an independent model that tested the operator's tools.

**Symptom.** After the drained workers of one site were removed, those of another site on the same host got their names
and empty state directories, and every skim was unreadable.

**Cause.** Names, ports and directories followed from a node's position among those of its host.

**Fix.** `init` matches the nodes with those in the output directory, by site and local roots and then by site, and
they keep their numbers. Workers that the topology does not distinguish are removed from the highest number down.

**Test.** `test_nodes_of_one_host_keep_their_names_and_ports` in `tests/unit/test_repeated_init.py`.
