# A unit gave an unrelated directory to the service account

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** With `state_directory` edited to `/ssd/livehist`, the unit ran `install -d -m 700 -o livehist /` as root.
  A shorter path ended `init` with an `IndexError`.
- **Cause:** The unit prepared the grandparent of the node's directory, which is the topology's only without an edit.
- **Fix:** The unit follows from the topology alone, as at 188a457.
- **Test:** `tests/unit/test_edited_node_paths.py`.
