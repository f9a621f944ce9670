# The numba cache and memory files escaped the limits

**Found by** an independent model that tested the system under stress.

**Symptom.** Files in NUMBA_CACHE_DIR counted towards no limit, and neither did files of `memfd_create`.

**Cause.** Only the scratch directory, /dev/shm and mapped memory were measured.

**Fix.** The numba directory counts as scratch space, and is emptied when an executor exceeds that limit. Below it, the
directory stays with its code, since it is a cache. Memory files count as shared memory. Only root can list the
descriptors of an untraceable process, so under another account `memfd_create` fails with ENOSYS.

**Test.** `tests/cluster/test_executor_limits.py`.

A run of the isolation tests under the account `nobody` showed that the denial stopped every executor, since the lock of
its read channel was a memory file. That lock is now a temporary file, and one test starts a cluster without privileges.
