# A drain was refused before it had tried the nodes with room

- **Found by:** an independent model that tested the core under load.
- **Symptom:** Beside five full workers, a drain failed with "cannot be moved", and a repetition succeeded.
- **Cause:** An audit tries one target per file, and three failed audits ended the drain even if each had tried a new one.
- **Fix:** A refusal by a new target counts as progress. A failed read does not, since it may fail at every target.
- **Cost:** If every disk is full, the error comes after one audit per node.
- **Test:** `test_drain_tries_every_node_before_it_reports_full_disks`
