# One of two simultaneous downloads to a directory failed

- **Found by:** an independent model that tested the clients, connectors and derived data.
- **Symptom:** `download_dataset` raised `FileNotFoundError`.
- **Cause:** Both used one temporary file, whose name is fixed so that an interrupted download can continue.
- **Fix:** A download locks the directory's `.livehist-download.json`. The second one waits, and then finds its files.
  A lock on the directory itself would not reach other hosts on NFS.
- **Cost:** A refused directory keeps that empty file. A file system without locks behaves as before.
- **Test:** `tests/unit/test_concurrent_downloads.py`.
