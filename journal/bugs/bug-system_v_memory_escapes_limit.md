# Detached System V memory escaped the memory limit

**Found by** an independent model that tested the fixes of isolation and provisioning.

**Symptom.** An analysis held 600 MiB in detached segments under a limit of 256 MiB.

**Cause.** The worker measured only mapped pages, /dev/shm and memory files.

**Fix.** The executor opens `/proc/sysvipc/shm`, which stays bound to its IPC namespace, and passes the descriptor to the
worker. That adds the segments' pages at each check. `kernel.shmall` was rejected: it bounds the segments, but not their
sum with other memory. An executor without its own namespace gets ENOSYS from `shmget`, since its segments would outlive it.

A second model found that detached segments hid behind shared mappings of the same size; they are now added to those.
Anonymous shared mappings are [added to files in memory](bug-shared_mappings_and_files_reach_twice_the_limit.md) too.

**Cost.** A worker holds six descriptors per executor instead of five. System V shared memory is unavailable with
`requirements=`, and on a worker without mount namespaces.

**Test.** `test_detached_system_v_memory_adds_to_shared_mappings`, and `tests/unit/test_executor_memory_kinds.py`.
