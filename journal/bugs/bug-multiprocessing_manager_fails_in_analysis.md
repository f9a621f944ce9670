# multiprocessing.Manager failed in every analysis

**Found by** an independent model that tested the fixes of isolation and provisioning.

**Symptom.** A manager, or the forkserver start method, raised "AF_UNIX path too long".

**Cause.** multiprocessing creates its sockets under TMPDIR, which is deep inside the worker's state directory.

**Fix.** The executor directs those sockets to its private /dev/shm. A worker without mount namespaces has no such
directory. If TMPDIR is too long there, it is named through `/proc/self/cwd`, which holds for every start method while
the analysis keeps its working directory. An abstract socket was rejected, since other users' executors could reach it.

**Test.** `test_multiprocessing_can_create_its_sockets` in `tests/cluster/test_executor_limits.py`, and
`tests/unit/test_executor_memory_kinds.py`.
