# An earlier outage shortened the timeout of a later one

- **Found by:** an independent model that tested a cluster of 60 workers.
- **Symptom:** After two short pauses of a site, its saved chunks ran again at once.
- **Cause:** Audits are ignored while chunks are recomputed, so a file's deadline outlived the return of its nodes.
- **Fix:** The timeout counts from the last time at which one of its replicas attached or left.
- **Test:** `tests/unit/test_publication.py`.
- **The script:** It waits for the recomputation of a chunk after the loss of that chunk's site. With a copy at another
  site there is none, so it ends in a timeout of its own. The test forces the same order with files that have no such
  copy.
