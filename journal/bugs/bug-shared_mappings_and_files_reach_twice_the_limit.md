# Shared mappings and forks escaped the memory limit

- **Found by:** an independent model that tested the fixes of isolation; the forks by the model that fixed it.
- **Symptom:** 320 MiB in `/dev/shm` beside 320 MiB of anonymous shared memory passed a limit of 512 MiB. Under an
  unprivileged worker, no fork of an executor counted at all. Under any worker, neither did pages that two
  descendants shared with each other.
- **Cause:** `RssShmem` mixes mapped files with anonymous mappings, so only the larger of it and the files counted. Executors
  were untraceable, which forks inherit and which hides `maps`, `smaps_rollup` and `fd` from an unprivileged daemon.
  A descendant counted with its private pages only.
- **Fix:** An executor stays traceable if Landlock or its own user namespace already keeps other confined processes from
  tracing it. Readers, which hold credentials, remain untraceable. The scan adds each anonymous shared mapping once, by
  inode, and the descendants' proportional shares. An untraceable process counts with all its pages.
- **Rejected:** Passing a descriptor of `smaps` to the daemon, which would not cover forks. The resident size of a shared
  mapping, which omits the pages that an ended fork has filled.
- **Cost:** A sparse shared mapping can count with its whole size. Reading the mappings takes 3 to 5 ms per process, so the scan
  does that only for an executor with descendants or shared pages. The core limit is 1 instead of 0, since a traceable
  process would otherwise be dumped into a system's crash handler.
- **Test:** `tests/unit/test_executor_memory_totals.py`, `test_executor_can_be_inspected_by_its_daemon_but_not_by_a_sibling`.
