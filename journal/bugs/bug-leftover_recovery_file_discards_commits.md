# A leftover recovery file discarded later commits

- **Found by:** an independent model that tested the operator's tools, as a lead.
- **Symptom:** A `force-new-cluster` that was created while its member ran, or came back with a backup, took effect at
  the next start. The member discarded the commits of its two intact peers. A leftover `disk-is-current` would vouch for a
  later disk.
- **Cause:** Both files were read only at a start, and meant whatever the state was by then.
- **Fix:** A member that commits deletes both. A forced start first listens to its peers for up to 5 s, and is withdrawn
  if one is a voter with its data. The documented procedure deletes that data first.
- **Test:** `tests/cluster/test_etcd_operator_files.py`.
