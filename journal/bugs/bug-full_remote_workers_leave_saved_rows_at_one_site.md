# Three full workers at the other site left saved chunks at one site

- **Found by:** an independent model that tested the core under load.
- **Symptom:** A stopped skim's saved rows were lost with their site, although the other site's sub-master had space.
- **Cause:** The leader offered a writer the same three nodes, whether or not they had failed.
- **Fix:** A writer names the nodes that have answered with a refusal, and is offered the next ones. Silent nodes keep
  their turn, so a cut link still costs three timeouts, and not one for each node behind it.
- **Cost:** If all remote nodes are full, a writer asks each of them every 30 s to 5 minutes.
- **Test:** `tests/unit/test_replicator.py`.
