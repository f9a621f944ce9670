# A backup from before the upgrade was refused by every site

- **Found by:** an independent model that tested the fixes of derived data.
- **Symptom:** The restored master served nobody.
- **Cause:** Metadata without a cluster ID got a new random one at each restore.
- **Fix:** Metadata with records but no ID gets an ID that follows from the admin token. A constant came first,
  but then no upgraded cluster refused another's state directory; masters and sites that stored it extend it. The
  masters' addresses were rejected as the source, since a restore often moves a sole master to another host.
- **Cost:** If the token has been replaced since the upgrade, the sites refuse such a backup, and the message says how to
  give it to them. Another cluster's backup from before its upgrade has no identity and is accepted; job tags keep it
  from deleting files.
- **Test:** `tests/unit/test_history.py`.
