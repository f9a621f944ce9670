# Deeply nested temporary directories ended a worker

- **Found by:** an independent model that tested the system under stress.
- **Symptom:** After an analysis left 1,100 nested directories, the worker exited, and failed at each start.
- **Cause:** `shutil.rmtree` is recursive before Python 3.13.
- **Fix:** Directories that an analysis can write are removed with `rm -rf`.
- **Cost:** One process start per removed executor, in a thread.
- **Test:** `test_directory_deeper_than_the_recursion_limit_is_removed`
