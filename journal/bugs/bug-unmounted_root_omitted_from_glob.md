# An unmounted storage root was taken for one without matches

- **Found by:** an independent model that tested the clients.
- **Symptom:** With a root's file system unmounted, a query on a glob was complete with the other sites' events, and a
  registration under a new name succeeded.
- **Cause:** The empty mount point is a valid directory. Only a repeated registration compared its result with anything.
- **Fix:** A glob reports each empty directory in which it looks for files. `RootHistory` refuses it if that is a root
  that a scan has found non-empty, which is stored, or if any registered data set has a file below it. This also covers
  mount points inside a root. Without any history, as in `run_local`, the glob fails if `/etc/fstab` or a systemd mount
  unit declares a file system on or above the empty directory and the mount table lacks it.
- **No fix:** An undeclared or `noauto` mount point that was never seen with files. A second model objected that the
  first version also missed [declared ones](bug-glob_omits_root_below_unmounted_disk.md); those are now found. The kernel keeps no trace of a past mount, so it
  equals an empty directory in every attribute. Refusing all of those would refuse a job directory without output and
  every new worker's disk. A mount point with stray files is not recognized either, since a stale line of
  `/etc/fstab` above real data looks the same.
- **Cost:** A directory that was emptied on purpose fails globs until it is removed or its data sets are refreshed with
  `allow_missing`. A glob also lists the ancestors of a directory that a root lacks.
- **Test:** `tests/cluster/test_complete_listings.py`, `tests/unit/test_declared_mounts.py`; the remainder is in
  `tests/cluster/test_input_limits.py`.
