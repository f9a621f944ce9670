# Detached System V memory escapes the memory limit (open)

**Found by** an independent model that tested the fixes of isolation and provisioning.

**Symptom.** An analysis held 600 MiB in detached segments under a limit of 256 MiB.

**Cause.** The worker measures mapped pages, /dev/shm and memory files. The executor's IPC namespace has no limit of
its own.

**Fix.** None has been tried. Setting `kernel.shmall` in that namespace would bound the segments, though not their sum
with other memory.

**Test.** `tests/known_issues/scripts/system_v_memory_escapes_limit.py`, as an expected failure.
