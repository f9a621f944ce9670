# A friend that only its sub-master could read made data missing

- **Found by:** an independent model that tested the fix of `only_worker_without_mount_makes_data_missing`.
- **Symptom:** The query ended `incomplete` if the friend was on another root than the main file.
- **Cause:** Only the main file's root was read through the sub-master.
- **Fix:** A friend's last choice is the reader's sub-master, for each root of that site. Such a chunk is tried at every site.
- **Test:** `test_friend_is_read_through_the_submaster_if_workers_lack_its_mount`
