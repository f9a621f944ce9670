# Data was missing if every worker of its site lacked the mount

- **Found by:** an independent model that tested the core.
- **Symptom:** The query ended `incomplete`, although the sub-master could read the files.
- **Cause:** A sub-master served a root only if no worker listed it, and a worker always read its own mount.
- **Wrong guess:** Trying other sites. They are given the same workers as servers, so they fail too.
- **Fix:** After three failed reads at a site, or one per worker, the chunk's next attempt reads through the sub-master.
  The final retry has one more attempt per site, so it always includes such a read.
- **Cost:** Each chunk of such a site first fails up to three times.
- **Test:** `test_query_completes_if_only_the_submaster_has_the_mount`
