# multiprocessing.Manager failed in every analysis

**Found by** an independent model that tested the fixes of isolation and provisioning.

**Symptom.** A manager, or the forkserver start method, raised "AF_UNIX path too long".

**Cause.** multiprocessing creates its sockets under TMPDIR, which is deep inside the worker's state directory.

**Fix.** The executor directs those sockets to its private /dev/shm. A worker without mount namespaces has no such
directory, and still needs a short `state_directory`.

**Test.** `test_multiprocessing_can_create_its_sockets` in `tests/cluster/test_executor_limits.py`.
