# A master destroyed the disk that was mounted over its state directory

- **Found by:** an independent model that tested the operator's tools.
- **Symptom:** A master had started on an empty mount point, and its log said to mount the disk and restart. In between,
  it deleted that disk's blobs as unreferenced, and overwrote `etcd/state.json`.
- **Cause:** Files are opened by path, and nothing noticed that the path had come to lead elsewhere.
- **Fix:** A master keeps its state directory open. Before it writes a record or deletes a blob, it compares the two, and
  exits if they differ. systemd then starts it on the right disk. The message and the manual say to stop it first.
- **Cost:** Two system calls per such change.
- **Limit:** A mount in the instant between the check and one change is not noticed until the next.
- **Test:** `tests/cluster/test_replaced_state_directory.py`.
