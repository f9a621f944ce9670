# A registered file could be corrupted before it was hashed

- **Found by:** an independent model that tested the clients.
- **Symptom:** A query directly after the registration was complete with a wrong sum, and the background scan then
  hashed the wrong content.
- **Cause:** Registration left large files to the background, so it confirmed content that it had not read.
- **Fix:** Registration and refresh hash every file before they return. `wait_for_hashes=False` defers that. Queries on
  unregistered large files still read them unchecked: nothing has been confirmed there that they could be compared with.
- **Cost:** A registration reads every byte. For six files of 200 MB in the page cache, on three cores of a busy
  machine, it took 0.40, 0.54 and 0.43 s instead of 0.09, 0.09 and 0.08 s. From disks or servers, their bandwidth sets
  the time.
- **Test:** `test_registration_and_refresh_hash_every_file_by_default`
