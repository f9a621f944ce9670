# `drain` returned while the node had a running skim's only copies

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** Retiring the drained workers lost saved rows.
- **Cause:** It answered from the last audit, which lacked uncommitted files, and other workers went on copying to the
  node.
- **Fix:** A drained store refuses copies. It is listed after that, and is needed until each of its files has moved or
  its chunk is saved with another.
- **Cost:** A drain waits for the next commit of each running skim. A site whose other nodes are all drained writes no
  skim until one restarts.
- **Test:** `tests/unit/test_derived_repair.py`.
