# A drain counts the copy on a drained node

- **Found by:** a cluster test that failed under load, in about one of 24 runs.
- **Symptom:** After a change of the leader, a worker's drain succeeded although the only other copies of a skim were on one worker and on a
  drained sub-master. Stopping both drained nodes would have left one copy.
- **Cause:** The sub-master's surplus copy had not been deleted yet. The new leader audited before one worker had attached, and recorded the
  sub-master as a replica in its place. When the worker then drained too, `choose_replicas` kept the recorded one of the two draining nodes,
  and the worker's copy was deleted as surplus.
- **Status:** Fixed. No copy is surplus while a target is draining, and every draining holder is needed until two other nodes have the file.
- **Test:** `test_copy_on_a_drained_node_does_not_release_another_drain`, which fixes that order of events.
