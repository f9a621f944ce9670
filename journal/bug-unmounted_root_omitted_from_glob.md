# An unmounted storage root was taken for one without matches

- **Found by:** an independent model that tested the clients.
- **Symptom:** With a root's file system unmounted, a query on a glob was complete with the other sites' events, and a
  registration under a new name succeeded.
- **Cause:** The empty mount point is a valid directory. Only a repeated registration compared its result with anything.
- **Fix:** A glob reports each empty directory in which it looks for files. `RootHistory` refuses it if that is a root
  that a scan has found non-empty, which is stored, or if any registered data set has a file below it. This also covers
  mount points inside a root. A mount point that no scan or data set has seen with files, and `run_local`, have no such
  evidence.
- **Cost:** A directory that was emptied on purpose fails globs until it is removed or its data sets are refreshed with
  `allow_missing`. A glob also lists the ancestors of a directory that a root lacks.
- **Test:** `tests/cluster/test_complete_listings.py`
