# The newest shipped file was another one on workers

**Found by** an independent model that tested analysis code.

**Symptom.** `max(glob("models/*"), key=os.path.getmtime)` loaded another model.

**Cause.** Files are shipped by content, and had the times of the worker's copies.

**Fix.** If the code names those times, the client sends them, and `os.stat` in an executor returns them. `os.utime` would not do: versions
of the code share files by hard links, and no call sets the change time.

**Test.** `test_shipped_files_have_the_times_of_the_client` in tests/unit/test_script_state.py.
