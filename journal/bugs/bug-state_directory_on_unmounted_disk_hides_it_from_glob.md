# A node's own files hid that its disk was not mounted

- **Found by:** an independent model that tested the latest repairs.
- **Symptom:** With the state directory and a storage root on one declared, unmounted disk, a glob was complete without it.
- **Cause:** Any file below the mount point counted as evidence that the entry of `/etc/fstab` was outdated.
- **Fix:** Only files that are also below the searched root count.
- **Test:** `test_files_beside_an_empty_root_do_not_hide_its_unmounted_disk`
