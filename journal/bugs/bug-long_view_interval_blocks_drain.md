# A skim with a long `view_interval` blocked every drain

- **Found by:** an independent model that tested the core under load.
- **Symptom:** With `view_interval=3600`, a drain neither returned nor failed.
- **Cause:** A drain waits until the chunks of its node's files are saved, but nothing asked their query for a commit.
- **Fix:** While a drain waits for a query, that query flushes every 8 s and commits within 5 s, whatever its options.
- **Cost:** Its user gets those views too.
- **Test:** `tests/cluster/test_drain_beside_running_skim.py`.
